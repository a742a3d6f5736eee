package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/singleflight"

	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/platform/clock"
)

const usageSuffix = ".usage"

// usageSample is what one host used in Window.
type usageSample struct {
	Window window
	Host   netip.Addr
	// These are summed over the machine's cores. Busy time includes what a hypervisor has stolen.
	BusySeconds, IdleSeconds, StealSeconds float64
	// KernelSeconds is part of the busy time, and DiskWaitSeconds of the idle time.
	KernelSeconds, DiskWaitSeconds float64
	CPUSeconds                     map[fleet.Role]float64
	ResidentBytes                  map[fleet.Role]int
	// The byte counts are the TCP payload that the host sent to the other site.
	RequestBytes, ReplicationBytes int64
}

// usageSampler holds the previous reading of each counter.
type usageSampler struct {
	*hostRunner
	processors   procfs.CPUStat
	cpuSeconds   map[int]float64
	sentBytes    map[string]int64
	remoteHosts  map[netip.Addr]bool
	previousTime time.Time
}

// recordUsage writes a sample each second until ctx ends.
func (r *hostRunner) recordUsage(ctx context.Context) error {
	// A host that restarts after a power loss keeps its earlier samples.
	file, err := createRecordFile(filepath.Join(r.outputDirectory, fmt.Sprint(r.host.Address, "-", time.Now().Unix(), usageSuffix)))
	if err != nil {
		return err
	}
	s := &usageSampler{hostRunner: r, cpuSeconds: map[int]float64{}, remoteHosts: map[netip.Addr]bool{}}
	for _, h := range r.Hosts {
		s.remoteHosts[h.Address] = h.Site != r.host.Site
	}
	// The samples of all hosts cover the same seconds.
	for _, err = s.takeSample(); err == nil && clock.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))) == nil; {
		if sample, sampleError := s.takeSample(); sampleError != nil {
			slog.Warn("skipping a usage sample", "error", sampleError)
		} else {
			err = file.appendRecord(sample)
		}
	}
	return errors.Join(err, file.Close())
}

func (s *usageSampler) takeSample() (usageSample, error) {
	sample := usageSample{
		Window: window{s.previousTime, time.Now()}, Host: s.host.Address, CPUSeconds: map[fleet.Role]float64{}, ResidentBytes: map[fleet.Role]int{},
	}
	s.previousTime = sample.Window.End
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return sample, err
	}
	total, err := system.Stat()
	if err != nil {
		return sample, err
	}
	getBusy := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	sample.BusySeconds = getBusy(total.CPUTotal) - getBusy(s.processors)
	sample.IdleSeconds = total.CPUTotal.Idle + total.CPUTotal.Iowait - s.processors.Idle - s.processors.Iowait
	getKernel := func(c procfs.CPUStat) float64 { return c.System + c.IRQ + c.SoftIRQ }
	sample.KernelSeconds, sample.DiskWaitSeconds = getKernel(total.CPUTotal)-getKernel(s.processors), total.CPUTotal.Iowait-s.processors.Iowait
	sample.StealSeconds, s.processors = total.CPUTotal.Steal-s.processors.Steal, total.CPUTotal
	for _, nodeRole := range []fleet.Role{fleet.RoleControl, fleet.RoleAgent, fleet.RoleProxy, roleServices} {
		// A node that this host does not run, or that is restarting, has no process.
		content, _ := os.ReadFile(s.nodes.GetPIDPath(s.host.mapNodeNames()[nodeRole]))
		pid, _ := strconv.Atoi(string(content))
		if nodeRole == roleServices && s.host.hasRole(roleServices) {
			pid = os.Getpid()
		}
		if process, err := system.Proc(pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				sample.CPUSeconds[nodeRole], sample.ResidentBytes[nodeRole] = stat.CPUTime()-s.cpuSeconds[pid], stat.ResidentMemory()
				s.cpuSeconds[pid] = stat.CPUTime()
			}
		}
	}
	sockets, err := listSockets()
	s.addSentBytes(&sample, filterSockets(sockets, s.host.Address))
	return sample, err
}

var socketListings singleflight.Group

// listSockets returns a line for each established IPv4 connection of the machine. Each run of ss scans the
// kernel's whole connection table, whatever its filter, so the hosts of one process share a run.
func listSockets() (string, error) {
	output, err, _ := socketListings.Do("", func() (any, error) {
		return exec.Command("ss", "--tcp", "--ipv4", "--info", "--numeric", "--no-header", "--oneline", "state", "established").Output()
	})
	return string(output.([]byte)), err
}

// filterSockets returns the lines of sockets whose local address is localAddress.
func filterSockets(sockets string, localAddress netip.Addr) string {
	var lines strings.Builder
	for line := range strings.Lines(sockets) {
		if fields := strings.Fields(line); len(fields) > 2 && strings.HasPrefix(fields[2], localAddress.String()+":") {
			lines.WriteString(line)
		}
	}
	return lines.String()
}

// addSentBytes misses what a connection sent between the last sample and its end.
func (s *usageSampler) addSentBytes(sample *usageSample, sockets string) {
	sentBytes := map[string]int64{}
	for line := range strings.Lines(sockets) {
		head, tail, _ := strings.Cut(line, " bytes_sent:")
		count, _, _ := strings.Cut(tail, " ")
		fields := strings.Fields(head)
		if len(fields) < 4 {
			continue
		}
		local, _ := netip.ParseAddrPort(fields[2])
		remote, _ := netip.ParseAddrPort(fields[3])
		if !s.remoteHosts[remote.Addr()] {
			continue
		}
		key := fields[2] + " " + fields[3]
		sentBytes[key], _ = strconv.ParseInt(count, 10, 64)
		// The listener has the lower port.
		switch increase := max(0, sentBytes[key]-s.sentBytes[key]); min(local.Port(), remote.Port()) {
		case fleet.PeerPort, fleet.GatePort:
			sample.RequestBytes += increase
		case fleet.ReplicationPort:
			sample.ReplicationBytes += increase
		}
	}
	s.sentBytes = sentBytes
}
