package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/audit"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

// actingCommands change a resource without a step of the migration.
var actingCommands = []string{"adopt", "onboard", "detach"}

// submittingCommands are the commands that call runOperatorCommand.
var submittingCommands = []string{
	"apply", "batch advance", "batch rollback", "batch finalize", "resource handoff", "migrate", "migrate pause",
	"migrate resume", "migrate abort", "control move", "control confirm", "rehearse", "rehearse stop", "finalize",
	"site takeover", "site open", "site rejoin",
}

// addAttributionFlags adds --reason to both kinds, and --approve-for to submittingCommands.
func addAttributionFlags(root *cobra.Command, output *printer) {
	for _, path := range slices.Concat(actingCommands, submittingCommands) {
		command, _, err := root.Find(strings.Fields(path))
		cobra.CheckErr(err)
		addReasonFlag(command, &output.reason)
		if slices.Contains(submittingCommands, path) {
			command.Flags().StringVar(&output.approvedActor, "approve-for", "", "do not run the command, but approve that the named operator runs it")
		}
	}
}

type auditReport struct {
	Entries []api.AuditEntry `json:"entries"`
	// UnreadSites did not answer. What happened there during a link cut may be missing.
	UnreadSites []domain.Site `json:"unread_sites,omitempty"`
}

func (r auditReport) writeText(writer io.Writer) {
	for _, entry := range r.Entries {
		fmt.Fprintf(writer, "%s  %-10s  %s: %s", entry.Time.UTC().Format("2006-01-02T15:04:05.000Z"), entry.Kind, entry.Actor, entry.Message)
		if entry.Approver != "" {
			fmt.Fprintf(writer, " (approved by %s)", entry.Approver)
		}
		if entry.Reason != "" {
			fmt.Fprintf(writer, " (reason: %s)", entry.Reason)
		}
		fmt.Fprintln(writer, formatSessions(entry.Handoff))
	}
}

func newAuditCommand(output *printer) *cobra.Command {
	var maxAge time.Duration
	command := &cobra.Command{
		Use:   "audit",
		Short: "Export the audit log: commands, handoffs, failovers and credentials",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			entries, failures := controls.ReadAuditLogs(ctx)
			err := errors.Join(slices.Collect(maps.Values(failures))...)
			trust, trustError := controls.GetTrust(ctx)
			if trustError != nil || len(entries) == 0 && err != nil {
				return nil, cmp.Or(trustError, err)
			}
			entries = append(entries, audit.ListCredentialEntries(trust)...)
			if err != nil {
				output.printProgress("warning: the log of one site was not read: %v", err)
			}
			entries = slices.DeleteFunc(audit.MergeEntries(entries), func(entry api.AuditEntry) bool { return maxAge > 0 && time.Since(entry.Time) > maxAge })
			return auditReport{Entries: entries, UnreadSites: slices.Sorted(maps.Keys(failures))}, nil
		}),
	}
	command.Flags().DurationVar(&maxAge, "since", 0, "omit the entries that are older than this")
	return command
}
