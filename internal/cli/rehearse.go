package cli

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

// measurementStartTimeout limits the wait for a proxy that does not report.
const measurementStartTimeout = 5 * time.Second

func newRehearseCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandRehearse}
	command := &cobra.Command{
		Use:   "rehearse --duration DURATION",
		Short: "Make the source site's proxies refuse all traffic for a time, and report what they refused",
		Args:  rejectUnknownCommand,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			closing, err := readClosing(ctx, controls)
			if err != nil {
				return nil, err
			}
			rehearsal := rehearsalReport{Residual: residualReport{Closing: closing}}
			measurementContext, stopMeasuring := context.WithCancel(ctx)
			var measurement sync.WaitGroup
			var measurementError error
			startup, markStarted := context.WithTimeout(ctx, measurementStartTimeout)
			measurement.Go(func() {
				defer markStarted()
				rehearsal.Residual.Traffic, measurementError = controls.MeasureResidualTraffic(measurementContext, closing, markStarted)
			})
			// The first refusals would be lost if the site refused traffic before the streams were open.
			<-startup.Done()
			result, err := output.runOperatorCommand(ctx, controls, order)
			stopMeasuring()
			measurement.Wait()
			if err != nil {
				return result, err
			}
			rehearsal.commandReport = result.(commandReport)
			return rehearsal, measurementError
		}),
	}
	addMeasurementFlag(command, &order.Duration, 0, "how long the site refuses traffic")
	addOverrideFreezeFlag(command, &order)
	stop := output.newPlainCommand(api.CommandEndRehearsal, "End the running rehearsal")
	stop.Use = "stop"
	command.AddCommand(stop)
	return command
}

type rehearsalReport struct {
	commandReport
	Residual residualReport `json:"residual"`
}

func (r rehearsalReport) writeText(writer io.Writer) {
	r.commandReport.writeText(writer)
	r.Residual.writeText(writer)
}
