package cli

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// buildLinkTables lists the streams that lag or are unexpectedly down, and the copies.
func (r statusReport) buildLinkTables() []rankedTable {
	streams, copies := rankedTable{header: "STREAM\tLAG\tBEHIND\tWRITES\tLINK\tSTATE"}, rankedTable{header: "COPY\tTO\tDONE\tRATE\tETA\tSTATE\tREASON"}
	for _, resource := range r.Resources {
		expectsStream := !r.IsFinalized && !resource.IsFinalized && !resource.IsRejoining
		for _, replica := range resource.Replicas {
			if stream := replica.Replication; stream != nil && expectsStream && (!stream.IsStreaming || stream.Lag >= time.Second || stream.HandoffBlocker != "") {
				priority := int(stream.Lag.Seconds())
				if stream.HandoffBlocker != "" {
					priority = math.MaxInt
				}
				streams.addRow(priority, "%s", formatStreamRow(resource.Name, *stream, r.IsLinkUp))
			}
			for _, sent := range replica.Copies {
				copies.addRow(int(sent.Rate), "%s\t%s\t%s\t%s\t%s\t%s\t%s", resource.Name, sent.Receiver, formatCopiedShare(sent),
					formatByteRate(sent.Rate), formatRemainingTime(sent), cmp.Or(sent.Blocker, "running"), sent.Reason)
			}
		}
	}
	return []rankedTable{streams, copies, r.buildRetentionTable(), r.buildLoadTable()}
}

// buildRetentionTable lists, for each reader that is far behind, the replica that can keep its WAL for the longest time.
func (r statusReport) buildRetentionTable() rankedTable {
	const minRetainedBytes = 64 << 20
	table := rankedTable{header: "WAL\tKEPT BY\tFOR\tSIZE\tSPACE LEFT\tTIME LEFT\tSTATE"}
	for _, resource := range r.Resources {
		replicas := slices.DeleteFunc(slices.Clone(resource.Replicas), func(replica api.ReplicaStatus) bool {
			return replica.WALRetention == nil || replica.WALRetention.RetainedBytes < minRetainedBytes && replica.WALRetention.Blocker == ""
		})
		slices.SortStableFunc(replicas, func(a, b api.ReplicaStatus) int {
			return cmp.Or(cmp.Compare(a.WALRetention.Reader, b.WALRetention.Reader), cmp.Compare(b.WALRetention.RemainingBytes, a.WALRetention.RemainingBytes))
		})
		for index, replica := range replicas {
			if wal := replica.WALRetention; index == 0 || wal.Blocker != "" || wal.Reader != replicas[index-1].WALRetention.Reader {
				table.addRow(-int(wal.RemainingTime.Seconds()), "%s\t%s\t%s\t%s\t%s\t%s\t%s", resource.Name, replica.Agent, cmp.Or(wal.Reader, "-"),
					humanize.Bytes(wal.RetainedBytes), humanize.Bytes(wal.RemainingBytes), wal.RemainingTime, cmp.Or(wal.Blocker, "retaining"))
			}
		}
	}
	return table
}

func formatStreamRow(resource string, stream api.ReplicationStatus, isLinkUp bool) string {
	state := "not streaming"
	if stream.IsStreaming && isLinkUp {
		state = "streaming"
	} else if stream.IsStreaming {
		state = "link down"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s", resource, stream.Lag.Round(time.Second), humanize.Bytes(stream.LagBytes),
		formatByteRate(stream.WriteRate), formatByteRate(stream.LinkRate), cmp.Or(stream.HandoffBlocker, state))
}

func formatCopiedShare(sent api.CopyStatus) string {
	return fmt.Sprintf("%d%% of %s", 100*sent.CopiedBytes/max(sent.TotalBytes, 1), humanize.Bytes(sent.TotalBytes))
}

func formatRemainingTime(sent api.CopyStatus) string {
	if sent.RemainingTime <= 0 {
		return "-"
	}
	return sent.RemainingTime.Round(time.Second).String()
}

func formatByteRate(rate domain.Bandwidth) string { return humanize.Bytes(uint64(rate)/8) + "/s" }
