package agent

import (
	"context"
	"fmt"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/ownership"
)

var (
	healthyMetric       = monitoring.NewGauge("replica_healthy", "1 if the replica is writable, or has caught up and is streaming.", "resource")
	writableMetric      = monitoring.NewGauge("replica_writable", "1 if the replica's gate is open.", "resource")
	releaseMetric       = monitoring.NewGauge("replica_release_open", "1 while the site has released the resource and awaits the verdict.", "resource")
	stallMetric         = monitoring.NewGauge("replica_stall_seconds", "Longest wait of a request around the latest handoff or promotion.", "resource")
	delayMetric         = monitoring.NewGauge("resource_delay_seconds", "Wait of the primary's requests, with the estimated queues inside the clients; 90th percentile of the sessions.", "resource")
	headroomMetric      = monitoring.NewGauge("resource_headroom_ratio", "Unused share of the primary's processors or of its sessions' time, whichever is lower; 0 in a backlog.", "resource")
	backlogMetric       = monitoring.NewGauge("resource_backlog", "1 while requests queue inside the primary's clients.", "resource")
	copyCountMetric     = monitoring.NewGauge("replica_copies", "Running and queued copies that the replica sends.", "resource")
	streamingMetric     = monitoring.NewGauge("replication_streaming", "1 while the primary streams to the other site.", "resource")
	lagMetric           = monitoring.NewGauge("replication_lag_seconds", "Age of the oldest write that the other site has not replayed.", "resource")
	lagBytesMetric      = monitoring.NewGauge("replication_lag_bytes", "Size of the log that the other site has not replayed.", "resource")
	writeRateMetric     = monitoring.NewGauge("replication_write_bytes_per_second", "Growth of the primary's log, before compression.", "resource")
	retainedMetric      = monitoring.NewGauge("wal_retained_bytes", "WAL that the replica keeps for the least advanced other replica.", "resource")
	retentionTimeMetric = monitoring.NewGauge("wal_retention_remaining_seconds", "Time until the replica's disk cannot hold the WAL for an absent replica.", "resource")
	copiedMetric        = monitoring.NewGauge("copy_sent_bytes", "Uncompressed bytes that a copy has sent.", "resource", "receiver")
	copySizeMetric      = monitoring.NewGauge("copy_size_bytes", "Uncompressed size of a running or queued copy.", "resource", "receiver")
	copyRemainingMetric = monitoring.NewGauge("copy_remaining_seconds", "Estimated time until a copy ends, or 0 if there is no estimate.", "resource", "receiver")
	linkRTTMetric       = monitoring.NewGauge("link_rtt_seconds", "Lowest round-trip time of the last 30 s, or 0 if no probe was answered.")
	linkDelayMetric     = monitoring.NewGauge("link_queue_delay_seconds", "Median time above the lowest round-trip time that recent probes took.")
	linkRateMetric      = monitoring.NewGauge("link_send_bytes_per_second", "Rate at which the agent sends across the link.", "class")
)

// CheckReadiness implements monitoring.Node. A rolling restart may go on to the next agent once it returns nil.
func (a *agent) CheckReadiness() error {
	var unhealthy []string
	for _, replica := range a.listAllReplicas() {
		if status := replica.getReplicaStatus(); status.Management.IsAdopted() && !status.Healthy {
			unhealthy = append(unhealthy, status.Resource)
		}
	}
	if len(unhealthy) > 0 {
		return fmt.Errorf("unhealthy replicas: %s", strings.Join(unhealthy, ", "))
	}
	return nil
}

// CollectMetrics implements monitoring.Node.
func (a *agent) CollectMetrics(_ context.Context, scrape monitoring.Scrape) {
	a.collectHostMetrics(scrape)
	load := a.scheduler.pacer.GetLoad()
	scrape.AddValue(linkRTTMetric, load.RTT.Seconds())
	scrape.AddValue(linkDelayMetric, load.QueueDelay.Seconds())
	scrape.AddValue(linkRateMetric, getByteRate(load.WALRate), "wal")
	scrape.AddValue(linkRateMetric, getByteRate(load.SeedingRate), "seeding")
	for _, replica := range a.listAllReplicas() {
		if status := replica.getReplicaStatus(); status.Management.IsAdopted() {
			collectReplicaMetrics(scrape, status, replica.getNodeStatus().Record)
			scrape.AddValue(stallMetric, replica.gate.GetWaits().Longest.Seconds(), status.Resource)
		}
	}
}

func collectReplicaMetrics(scrape monitoring.Scrape, status api.ReplicaStatus, record ownership.Record) {
	scrape.AddFlag(healthyMetric, status.Healthy, status.Resource)
	scrape.AddFlag(writableMetric, status.Writable, status.Resource)
	scrape.AddFlag(releaseMetric, record.Role == ownership.RoleReleased, status.Resource)
	scrape.AddValue(copyCountMetric, float64(len(status.Copies)), status.Resource)
	if load := status.Load; load != nil {
		scrape.AddValue(delayMetric, load.Delay.Seconds(), status.Resource)
		scrape.AddValue(headroomMetric, load.Headroom, status.Resource)
		scrape.AddFlag(backlogMetric, load.HasBacklog, status.Resource)
	}
	if replication := status.Replication; replication != nil && !record.IsFinal() {
		scrape.AddFlag(streamingMetric, replication.IsStreaming, status.Resource)
		scrape.AddValue(lagMetric, replication.Lag.Seconds(), status.Resource)
		scrape.AddValue(lagBytesMetric, float64(replication.LagBytes), status.Resource)
		scrape.AddValue(writeRateMetric, getByteRate(replication.WriteRate), status.Resource)
	}
	if retention := status.WALRetention; retention != nil {
		scrape.AddValue(retainedMetric, float64(retention.RetainedBytes), status.Resource)
		scrape.AddValue(retentionTimeMetric, retention.RemainingTime.Seconds(), status.Resource)
	}
	for _, transfer := range status.Copies {
		scrape.AddValue(copiedMetric, float64(transfer.CopiedBytes), status.Resource, transfer.Receiver)
		scrape.AddValue(copySizeMetric, float64(transfer.TotalBytes), status.Resource, transfer.Receiver)
		scrape.AddValue(copyRemainingMetric, transfer.RemainingTime.Seconds(), status.Resource, transfer.Receiver)
	}
}

func getByteRate(rate domain.Bandwidth) float64 { return float64(rate) / 8 }

func (s *supervisor) getWALRetention() *api.WALRetention {
	if retainer, isRetainer := s.engine.(engine.WALRetainer); isRetainer {
		return retainer.GetWALRetention()
	}
	return nil
}
