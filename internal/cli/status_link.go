package cli

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// writeLinkTables writes the streams that lag or are down, and the copies. It omits an empty table.
func writeLinkTables(writer io.Writer, resources []api.ResourceStatus) {
	var streams, copies string
	for _, resource := range resources {
		for _, replica := range resource.Replicas {
			if stream := replica.Replication; stream != nil && (!stream.IsStreaming || stream.Lag >= time.Second || stream.HandoffBlocker != "") {
				streams += formatStreamRow(resource.Name, *stream)
			}
			for _, sent := range replica.Copies {
				copies += formatCopyRow(resource.Name, sent)
			}
		}
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if streams != "" {
		fmt.Fprint(table, "\nSTREAM\tLAG\tBEHIND\tWRITES\tLINK\tSTATE\n", streams)
	}
	if copies != "" {
		fmt.Fprint(table, "\nCOPY\tTO\tDONE\tRATE\tETA\tSTATE\tREASON\n", copies)
	}
	table.Flush()
}

func formatStreamRow(resource string, stream api.ReplicationStatus) string {
	state := "not streaming"
	if stream.IsStreaming {
		state = "streaming"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s\n", resource, stream.Lag.Round(time.Second), humanize.Bytes(stream.LagBytes),
		formatByteRate(stream.WriteRate), formatByteRate(stream.LinkRate), cmp.Or(stream.HandoffBlocker, state))
}

func formatCopyRow(resource string, sent api.CopyStatus) string {
	remainingTime := "-"
	if sent.RemainingTime > 0 {
		remainingTime = sent.RemainingTime.Round(time.Second).String()
	}
	return fmt.Sprintf("%s\t%s\t%d%% of %s\t%s\t%s\t%s\t%s\n", resource, sent.Receiver, 100*sent.CopiedBytes/max(sent.TotalBytes, 1), humanize.Bytes(sent.TotalBytes),
		formatByteRate(sent.Rate), remainingTime, cmp.Or(sent.Blocker, "running"), sent.Reason)
}

func formatByteRate(rate domain.Bandwidth) string { return humanize.Bytes(uint64(rate)/8) + "/s" }
