package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

func newStatusCommand(output *printer) *cobra.Command {
	var request api.GetStatusRequest
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each batch's weight and each resource's owner",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			status, err := controls.QueryStatus(ctx, request)
			if err != nil {
				return nil, err
			}
			return statusReport{status}, nil
		}),
	}
	command.Flags().BoolVar(&request.IncludeAuditLog, "audit-log", false, "include the latest events")
	return command
}

type statusReport struct{ *api.Status }

func (r statusReport) writeText(writer io.Writer) {
	linkState := "down"
	if r.IsLinkUp {
		linkState = "up"
	}
	if r.IsFinalized {
		fmt.Fprintf(writer, "finalized at %s\n\n", r.HomeSite)
	} else {
		fmt.Fprintf(writer, "migration state at %s, link %s\n\n", r.HomeSite, linkState)
	}
	var notes []string
	addNote := func(subject, note string) {
		if note != "" {
			notes = append(notes, subject+": "+note)
		}
	}
	addNote("control", r.Blocker)
	addNote("migration", string(r.Mode))
	if r.IsSourceDark {
		addNote("rehearsal", "the source site refuses all traffic; `siteshift rehearse stop` ends that")
	}
	for _, name := range r.UnavailableControls {
		addNote(name, "is down, cut off or rejoining; its site store has less redundancy")
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BATCH\tSTATE\tWEIGHT\tEFFECTIVE\tREVERSIBLE\tNEXT ACTION")
	for _, batch := range r.Batches {
		effectiveWeight := "-"
		if batch.EffectiveWeight != nil {
			effectiveWeight = fmt.Sprintf("%.1f%%", *batch.EffectiveWeight)
		}
		fmt.Fprintf(table, "%s\t%s\t%d%%\t%s\t%t\t%s\n", batch.Name, batch.State, batch.Weight, effectiveWeight, batch.IsReversible, cmp.Or(batch.NextAction, "-"))
		addNote(batch.Name, batch.Blocker)
		if !r.IsFinalized {
			addNote(batch.Name+" is not reversible", strings.Join(batch.IrreversibleReasons, "; "))
		}
		addNote(batch.Name, batch.EffectiveWeightReason)
	}
	fmt.Fprintln(table, "\nRESOURCE\tKIND\tOWNER\tEPOCH\tPRIMARY\tHEALTHY")
	for _, resource := range r.Resources {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%d/%d\n", resource.Name, resource.Kind, resource.Owner, resource.Epoch, cmp.Or(resource.Primary, "-"), resource.HealthyReplicaCount, resource.ReplicaCount)
		for _, blocker := range resource.Blockers {
			addNote(resource.Name, blocker)
		}
	}
	if len(r.Jobs) > 0 {
		fmt.Fprintln(table, "\nJOB\tACTIVE SITE\tEPOCH")
	}
	for _, job := range r.Jobs {
		fmt.Fprintf(table, "%s\t%s\t%d\n", job.Name, cmp.Or(job.ActiveSite, "-"), job.Epoch)
	}
	table.Flush()
	writeLinkTables(writer, r.Resources)
	notes = append(notes, describeRouting(r.Status)...)
	for _, event := range r.AuditLog {
		notes = append(notes, formatEvent(event))
	}
	if len(notes) > 0 {
		fmt.Fprintln(writer)
	}
	for _, note := range notes {
		fmt.Fprintln(writer, note)
	}
}
