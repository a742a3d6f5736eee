package agent

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/pacing"
)

// serveCopy serves one part of a copy. Across the link, its WAL is paced like any other WAL.
func (s *supervisor) serveCopy(ctx context.Context, connection net.Conn, downstream *engine.Downstream, part engine.CopyPart) error {
	source, isSource := s.engine.(engine.CopySource)
	if !isSource {
		return fmt.Errorf("resource %s has no files to copy", s.resource)
	}
	job := &copyJob{supervisor: s, receiver: link.GetPeer(connection).Name, isRemote: downstream.IsRemote}
	// The end of ctx also ends the copy.
	job.waitForDisk = func(byteCount int) { _ = s.budget.WaitForBytes(ctx, byteCount) }
	defer s.outbound.removeCopy(job)
	scheduler := s.agent.scheduler
	switch {
	case !downstream.IsRemote:
		job.grant.Store(&api.CopyGrant{})
	case part == engine.CopyWAL:
		connection = s.paceWAL(ctx, connection)
	default:
		defer sendSignal(scheduler.changed)
		job.grant.Store(&api.CopyGrant{Blocker: "waiting for admission"})
		connection = scheduler.pacer.PaceSeeding(ctx, job.meter.Compressed.MeterWrites(connection), job.isPaused)
	}
	return source.ServeCopy(ctx, connection, downstream, part, job)
}

// copyJob is one copy that a replica sends. It implements engine.CopyMonitor.
type copyJob struct {
	supervisor  *supervisor
	receiver    string
	isRemote    bool
	waitForDisk func(byteCount int)
	// order is set before the job is listed.
	order     engine.CopyOrder
	isStarted atomic.Bool
	readBytes atomic.Uint64
	meter     pacing.CopyMeter
	grant     atomic.Pointer[api.CopyGrant]
}

func (j *copyJob) WaitForAdmission(ctx context.Context, order engine.CopyOrder) error {
	j.order = order
	j.isStarted.Store(order.IsResumed)
	o, changed := &j.supervisor.outbound, j.supervisor.agent.scheduler.changed
	o.mutex.Lock()
	o.copies = append(o.copies, j)
	o.mutex.Unlock()
	sendSignal(changed)
	for j.isPaused() {
		if err := clock.Sleep(ctx, 2*admissionPollInterval); err != nil {
			return err
		}
	}
	j.isStarted.Store(true)
	sendSignal(changed)
	j.supervisor.logger.Info("sending a copy", "receiver", j.receiver, "reason", order.Reason, "copied_bytes", order.CopiedBytes, "total_bytes", order.TotalBytes)
	return nil
}

func (j *copyJob) ReportProgress(byteCount int) {
	j.readBytes.Add(uint64(byteCount))
	j.meter.Uncompressed.AddBytes(byteCount)
	j.waitForDisk(byteCount)
}

func (j *copyJob) isPaused() bool { return j.grant.Load().Blocker != "" }

func (j *copyJob) getStatus() (status api.CopyStatus, isStarted bool) {
	grant, copiedBytes := j.grant.Load(), j.order.CopiedBytes+j.readBytes.Load()
	status = api.CopyStatus{
		Receiver: j.receiver, Reason: j.order.Reason, CopiedBytes: copiedBytes, TotalBytes: max(j.order.TotalBytes, copiedBytes),
		Rate: j.meter.Uncompressed.GetRate(), RemainingTime: grant.RemainingTime, Blocker: grant.Blocker,
	}
	if rate := j.predictRate(status); grant.Blocker == "" && rate >= 100*domain.Kbit {
		status.RemainingTime = rate.ComputeTransmissionTime(int(status.TotalBytes - copiedBytes))
	}
	return status, j.isStarted.Load()
}

func (j *copyJob) predictRate(status api.CopyStatus) domain.Bandwidth {
	return j.meter.PredictRate(status.CopiedBytes-j.order.CopiedBytes, status.TotalBytes-status.CopiedBytes)
}

func (o *outbound) listCopies() []*copyJob {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.copies)
}

func (o *outbound) listCopyStatuses() (statuses []api.CopyStatus) {
	for _, job := range o.listCopies() {
		status, _ := job.getStatus()
		statuses = append(statuses, status)
	}
	return statuses
}

func (o *outbound) removeCopy(job *copyJob) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.copies = slices.DeleteFunc(o.copies, func(other *copyJob) bool { return other == job })
}
