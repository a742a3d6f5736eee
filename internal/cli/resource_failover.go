package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

const (
	failoverTimeout      = 30 * time.Second
	failoverPollInterval = 100 * time.Millisecond
)

type failoverReport struct{ api.ResourceStatus }

func (r failoverReport) writeText(writer io.Writer) {
	if r.Primary != "" {
		fmt.Fprintf(writer, "%s is the primary of %s in epoch %d\n", r.Primary, r.Name, r.Epoch)
	}
}

func newFailoverCommand(output *printer) *cobra.Command {
	var request api.AllowFailoverRequest
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "failover NAME --accept-data-loss",
		Short: "Promote the most advanced replica of a Redis whose primary has lost or cannot serve its data",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			if !acceptsDataLoss {
				return nil, withExitCode(exitUsage, errors.New("--accept-data-loss is required: writes that only the last primary holds will be lost"))
			}
			request.Resource = arguments[0]
			output.setActivity("waiting for a writable primary of " + request.Resource)
			return runFailover(ctx, controls, request)
		}),
	}
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that writes which no replica has received may be lost")
	command.Flags().StringVar(&request.Reason, "reason", "", "reason for the audit log")
	return command
}

func runFailover(ctx context.Context, controls *client.Client, request api.AllowFailoverRequest) (report, error) {
	resource, err := controls.GetResourceStatus(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if resource.Primary != "" {
		return failoverReport{resource}, withExitCode(exitDeclined, fmt.Errorf("%s has a primary, and a failover applies only while it has none", resource.Name))
	}
	request.Epoch = resource.Epoch
	if err := controls.AllowFailover(ctx, resource.Owner, request); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(failoverTimeout); time.Now().Before(deadline); time.Sleep(failoverPollInterval) {
		if resource, err = controls.GetResourceStatus(ctx, request.Resource); err != nil {
			return nil, err
		}
		if hasWritableReplica(resource) {
			return failoverReport{resource}, nil
		}
	}
	return failoverReport{resource}, withExitCode(exitIncomplete, fmt.Errorf("%s has no writable primary yet: %s", resource.Name, strings.Join(resource.Blockers, "; ")))
}
