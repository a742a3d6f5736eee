package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

const unloggedLossDescription = "all rows of its unlogged tables"

func newSiteCommand(output *printer) *cobra.Command {
	return newCommandGroup("site", "Take over from a lost site, and let it return",
		newSiteTakeoverCommand(output),
		newLostSiteCommand(output, api.CommandOpenSite, "open SITE", "Start the servers of a site that was taken over read-only, to reconcile its last writes"),
		newLostSiteCommand(output, api.CommandRejoinSite, "rejoin SITE", "Make a site that was taken over a follower again; its replicas set their data aside, and are copied"),
	)
}

func newSiteTakeoverCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandTakeover}
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "takeover --lost SITE",
		Short: "Serve everything from the other site; writes that have not arrived there are lost",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			return output.runTakeover(ctx, controls, order, isConfirmed)
		}),
	}
	command.Flags().StringVar((*string)(&order.Site), "lost", "", "the site that is down")
	cobra.CheckErr(command.MarkFlagRequired("lost"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("lost", completeNames(siteNames)))
	command.Flags().BoolVar(&order.IsStatelessOnly, "stateless", false, "route only the services; no resource or job moves, and no write is lost")
	command.Flags().BoolVar(&order.DryRun, "dry-run", false, "run the checks, state what may be lost, and change nothing")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm that the site is down, and not only cut off")
	return command
}

func newLostSiteCommand(output *printer, kind api.CommandKind, usage, summary string) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: cobra.ExactArgs(1), ValidArgsFunction: completeNames(siteNames),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			return output.runSiteCommand(ctx, controls, api.Command{Kind: kind, Site: domain.Site(arguments[0])})
		}),
	}
}

func (p *printer) runTakeover(ctx context.Context, controls *client.Client, order api.Command, isConfirmed bool) (report, error) {
	if p.approvedActor != "" {
		return p.runSiteCommand(ctx, controls, order)
	}
	p.setActivity(fmt.Sprintf("probing site %s", order.Site))
	inspection, err := controls.InspectTakeover(ctx, api.InspectTakeoverRequest{LostSite: order.Site, IsStatelessOnly: order.IsStatelessOnly})
	if err != nil {
		return nil, err
	}
	p.setActivity("")
	p.printWarnings(inspection.Warnings)
	result := siteReport{api.CommandResult{Kind: order.Kind, DryRun: order.DryRun, Outcome: api.CommandDone, Reason: "the dry run found no blocker", Takeover: inspection}}
	if len(inspection.Blockers) > 0 {
		result.Outcome, result.Reason = api.CommandDeclined, strings.Join(inspection.Blockers, "; ")
		result.NextAction = "if the site is only cut off, restore the link; otherwise remove the cause, and repeat the command"
		return result, withExitCode(exitDeclined, result.GetError())
	}
	if reason := inspection.DescribeBlockedResources(); order.DryRun && reason != "" {
		result.Outcome, result.Reason, result.NextAction = api.CommandDeclined, reason, "repair them, or take over the others without --dry-run"
		return result, withExitCode(exitDeclined, result.GetError())
	}
	if order.DryRun {
		return result, nil
	}
	if !isConfirmed {
		writeTakeoverReport(p.stderr, inspection)
		p.printProgress("Site %[1]s does not answer. If it is only cut off, it keeps confirming writes, which site %[2]s will not have.\nType %[1]s to confirm that it is down:",
			order.Site, inspection.Survivor)
		if !readConfirmation(ctx, string(order.Site)) {
			return nil, withExitCode(exitDeclined, errors.New("the takeover was not confirmed: type "+string(order.Site)+", or add --yes"))
		}
	}
	return p.runSiteCommand(ctx, controls, order)
}

func (p *printer) runSiteCommand(ctx context.Context, controls *client.Client, order api.Command) (report, error) {
	result, err := p.followCommand(ctx, controls, order)
	if result == nil {
		return nil, err
	}
	return siteReport{result.CommandResult}, err
}

type siteReport struct{ api.CommandResult }

func (r siteReport) writeText(writer io.Writer) {
	if r.Takeover != nil {
		writeTakeoverReport(writer, r.Takeover)
	}
	if len(r.DivergentCopies) > 0 {
		table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
		if r.Kind == api.CommandOpenSite {
			fmt.Fprintln(table, "RESOURCE\tLAST PRIMARY\tADDRESS")
		} else {
			fmt.Fprintln(table, "RESOURCE\tLAST PRIMARY\tDATA SET ASIDE IN")
		}
		for _, divergent := range r.DivergentCopies {
			location := divergent.SetAsidePath
			if r.Kind == api.CommandOpenSite {
				location = divergent.Address
			}
			fmt.Fprintf(table, "%s\t%s\t%s\n", divergent.Resource, divergent.Agent, location)
		}
		_ = table.Flush() // The other writes to writer are not checked either.
	}
	if r.Outcome == api.CommandDone {
		fmt.Fprintln(writer, r.Reason)
	}
}

func writeTakeoverReport(writer io.Writer, report *api.TakeoverReport) {
	if len(report.Resources) == 0 {
		return
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "RESOURCE\tPOSITION AT %s\tWAITED FOR BOTH SITES\tMAY BE LOST\n", strings.ToUpper(string(report.Survivor)))
	for _, resource := range report.Resources {
		position, hasWaited := "-", "no"
		if resource.Position != (domain.Position{}) {
			position = resource.Position.String()
		}
		if resource.WaitedForBothSites {
			hasWaited = "yes"
		}
		loss := describeLoss(resource, report.Survivor)
		if resource.LosesUnloggedTables && resource.Loss == api.LossRecentWrites {
			loss += ", and " + unloggedLossDescription
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", resource.Name, position, hasWaited, loss)
	}
	_ = table.Flush() // The other writes to writer are not checked either.
}

func describeLoss(resource api.ResourceTakeover, survivor domain.Site) string {
	switch {
	case resource.Loss == api.LossUnavailable:
		return "NOT TAKEN OVER: " + resource.Blocker
	case resource.IsOwned && resource.Loss == api.LossNone:
		return fmt.Sprintf("nothing: site %s owns it", survivor)
	case resource.Loss == api.LossNone:
		return "nothing"
	case resource.Loss == api.LossUnloggedTables:
		return unloggedLossDescription
	case resource.Loss == api.LossCacheContents:
		return "its contents: the cache starts empty"
	case resource.IsExternal:
		return "unknown: it is external"
	case resource.Loss == api.LossUnknown:
		return "unknown: the first report was lost with the site store"
	case resource.CompleteUntil.IsZero():
		return "writes after that position; its time is unknown"
	default:
		return "writes confirmed after " + resource.CompleteUntil.UTC().Format("2006-01-02 15:04:05.000 MST")
	}
}
