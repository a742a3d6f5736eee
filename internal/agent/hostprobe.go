package agent

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/capacity"
	"siteshift.example/siteshift/internal/agent/health"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// hostProber lets concurrent callers share one probe, and one flush that outlasts it.
type hostProber struct {
	probes, flushes singleflight.Group
}

type hostProbe struct {
	sample     api.HostSample
	start, end capacity.CPUReading
}

// probeHost serves rpc.ProbeHost.
func (a *agent) probeHost(ctx context.Context, request *api.HostProbeRequest) (*api.HostSample, error) {
	r, err := a.findReplica(request.Resource)
	switch {
	case err != nil:
		return nil, err
	case !r.membership.getResource().IsServerAgent(rpc.GetCaller(ctx).Subject):
		return nil, rpc.DenyCaller(ctx, "access resource %q", request.Resource)
	case request.IsPing:
		return new(a.identifyHost()), nil
	}
	return new(a.runHostProbe(ctx, r, request.CountsDiskTraffic).sample), nil
}

func (a *agent) identifyHost() api.HostSample {
	return api.HostSample{
		CPU: api.CPUSample{ID: capacity.ReadCPUID(a.listServerPIDs())}, DiskID: capacity.ReadDiskID(a.listLogDirectories()), NetworkID: capacity.ReadNetworkID(),
	}
}

// runHostProbe takes health.ProbeDuration. It times the round trips to the local peers of r.
func (a *agent) runHostProbe(ctx context.Context, r *replica, countsDiskTraffic bool) hostProbe {
	result, _, _ := a.hostProber.probes.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), health.ProbeDuration)
		defer cancel()
		pids := a.listServerPIDs()
		var diskPIDs []int
		if countsDiskTraffic {
			diskPIDs = pids
		}
		startedAt, byteCount := time.Now(), capacity.ReadDiskBytes(diskPIDs)
		probe := hostProbe{sample: a.identifyHost(), start: capacity.ReadCPU(pids)}
		var pings sync.WaitGroup
		pings.Go(func() { probe.sample.RoundTripTime = a.measureRoundTrip(ctx, r) })
		probe.sample.FlushLatency = a.measureFlush(ctx)
		pings.Wait()
		<-ctx.Done()
		probe.end = capacity.ReadCPU(pids)
		probe.sample.CPU = probe.end.Summarize(probe.start)
		if slowness := a.getSlowness(); slowness != nil {
			probe.sample.SlowComponent = slowness.Component
		}
		if countsDiskTraffic {
			probe.sample.DiskByteRate = new(max(0, float64(capacity.ReadDiskBytes(pids))-float64(byteCount)) / time.Since(startedAt).Seconds())
		}
		return probe, nil
	})
	return result.(hostProbe)
}

// measureFlush returns health.ProbeDuration for a flush that outlasts ctx.
func (a *agent) measureFlush(ctx context.Context) time.Duration {
	directories := a.listLogDirectories()
	if len(directories) == 0 {
		return 0
	}
	select {
	case result := <-a.hostProber.flushes.DoChan("", func() (any, error) { return budget.MeasureFlushLatency(directories...), nil }):
		return result.Val.(time.Duration)
	case <-ctx.Done():
		return health.ProbeDuration
	}
}

// measureRoundTrip returns the shortest of a few calls to each local peer of r, so that one slow peer does not count. It
// returns 0 if none has answered: a lease then ends, and that is a failure.
func (a *agent) measureRoundTrip(ctx context.Context, r *replica) (shortest time.Duration) {
	const callCount = 2
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, name := range r.listLocalPeers() {
		calls.Go(func() {
			for range callCount {
				startedAt := time.Now()
				if _, err := callPeer(ctx, a, name, rpc.ProbeHost, &api.HostProbeRequest{Resource: r.resource, IsPing: true}); err != nil {
					return
				}
				mutex.Lock()
				if elapsed := time.Since(startedAt); shortest == 0 || elapsed < shortest {
					shortest = elapsed
				}
				mutex.Unlock()
			}
		})
	}
	calls.Wait()
	return shortest
}

func (a *agent) listServerPIDs() (pids []int) {
	for _, r := range a.listAllReplicas() {
		if pid := r.supervisor.process.GetPID(); pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// listLogDirectories leaves out a replica that is not ready, whose directory a copy or a rewind may be replacing.
func (a *agent) listLogDirectories() (directories []string) {
	for _, r := range a.listAllReplicas() {
		if directory := r.supervisor.traits.CommitDirectory; directory != "" && r.getNodeStatus().Ready {
			directories = append(directories, directory)
		}
	}
	return directories
}
