package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/rollout"
)

// minMeasurementDuration covers two reports of each proxy.
const minMeasurementDuration = 2 * api.SnapshotHeartbeatInterval

func newResidualCommand(output *printer) *cobra.Command {
	var duration time.Duration
	command := &cobra.Command{
		Use:   "residual",
		Short: "Report what still depends on the source site, and the traffic that still reaches it",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			residual, err := output.measureResidual(ctx, controls, duration)
			if err != nil {
				return nil, err
			}
			if len(residual.Blockers)+len(residual.Traffic.Calls)+len(residual.Traffic.UnmeasuredProxies) > 0 {
				return residual, withExitCode(exitIncomplete,
					errors.New("site "+string(residual.SourceSite)+" may still be in use; move or stop what is listed, and repeat the command"))
			}
			return residual, nil
		}),
	}
	addMeasurementFlag(command, &duration, 10*time.Second, "how long to count calls; an interrupt ends it early")
	return command
}

func addMeasurementFlag(command *cobra.Command, duration *time.Duration, defaultDuration time.Duration, usage string) {
	command.Flags().DurationVar(duration, "duration", defaultDuration, usage)
	command.PreRunE = func(*cobra.Command, []string) error {
		if *duration < minMeasurementDuration || *duration > rollout.MaxRehearsalDuration {
			return fmt.Errorf("duration is %s, expected %s to %s", *duration, minMeasurementDuration, rollout.MaxRehearsalDuration)
		}
		return nil
	}
}

// residualClient is the part of client.Client that a measurement uses.
type residualClient interface {
	QueryStatus(ctx context.Context, request api.GetStatusRequest) (*api.Status, error)
	MeasureResidualTraffic(ctx context.Context, closing *api.Closing, markStarted func()) (client.ResidualTraffic, error)
}

func readClosing(ctx context.Context, controls residualClient) (*api.Closing, error) {
	status, err := controls.QueryStatus(ctx, api.GetStatusRequest{IncludeClosing: true})
	if err != nil {
		return nil, err
	}
	return status.Closing, nil
}

func (p *printer) measureResidual(ctx context.Context, controls residualClient, duration time.Duration) (residual residualReport, err error) {
	if residual.Closing, err = readClosing(ctx, controls); err != nil {
		return residual, err
	}
	p.printProgress("counting the calls at site %s for %s", residual.SourceSite, duration)
	p.setActivity(fmt.Sprintf("counting for %s; an interrupt reports the calls so far", duration))
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	residual.Traffic, err = controls.MeasureResidualTraffic(ctx, residual.Closing, func() {})
	if err == nil {
		// The count ends with ctx, also after an interrupt. QueryStatus has its own timeout.
		residual.addClosingChanges(context.WithoutCancel(ctx), controls)
	}
	return residual, err
}

// addClosingChanges adds the blockers and the proxies that have appeared during the count. A failed
// query is a blocker, so that the counted calls are still reported.
func (r *residualReport) addClosingChanges(ctx context.Context, controls residualClient) {
	closing, err := readClosing(ctx, controls)
	if err != nil {
		r.Blockers = append(r.Blockers, "cannot read the blockers after the count: "+err.Error())
		return
	}
	for _, blocker := range closing.Blockers {
		if !slices.Contains(r.Blockers, blocker) {
			r.Blockers = append(r.Blockers, blocker)
		}
	}
	for _, proxy := range closing.Proxies {
		if !slices.Contains(r.Proxies, proxy) {
			r.Traffic.UnmeasuredProxies = append(r.Traffic.UnmeasuredProxies, proxy)
		}
	}
}

type residualReport struct {
	*api.Closing
	Traffic client.ResidualTraffic `json:"traffic"`
}

func (r residualReport) writeText(writer io.Writer) {
	for _, blocker := range r.Blockers {
		fmt.Fprintln(writer, blocker)
	}
	if names := r.UnmanagedMembers; len(names) > 0 {
		fmt.Fprintln(writer, "members that siteshift neither moves nor measures, and that `finalize` needs --moved for: "+strings.Join(names, ", "))
	}
	if proxies := r.Traffic.UnmeasuredProxies; len(proxies) > 0 {
		fmt.Fprintln(writer, "proxies that did not report all the time: "+strings.Join(proxies, ", "))
	}
	if len(r.Traffic.Calls) == 0 {
		fmt.Fprintf(writer, "the proxies of site %s reported no call in %s\n", r.SourceSite, r.Traffic.Duration.Round(time.Second))
		return
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "FROM\tTO\tCALLS AT %s IN %s\n", r.SourceSite, r.Traffic.Duration.Round(time.Second))
	for _, call := range r.Traffic.Calls {
		fmt.Fprintf(table, "%s\t%s\t%d\n", cmp.Or(call.From, "unknown"), call.To, call.CallCount)
	}
	table.Flush()
}
