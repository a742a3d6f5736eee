package cli

import (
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
)

const adoptionPollInterval = 200 * time.Millisecond

var effectDescriptions = map[api.ChangeEffect]string{api.EffectReload: "at once", api.EffectRestart: "NEEDS A RESTART", api.EffectNextStart: "at its next start"}

func newAdoptCommand(output *printer) *cobra.Command {
	var request api.AdoptRequest
	var waitsForCopies bool
	command := &cobra.Command{
		Use:   "adopt NAME",
		Short: "Take over a running database or cache, and add its missing replicas",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			request.Resource = arguments[0]
			output.setActivity("waiting for the agents")
			plan, err := client.CallWithoutTimeout(ctx, controls, api.Adopt, &request)
			if err != nil {
				return nil, err
			}
			result := adoptionReport{AdoptionPlan: plan}
			if len(plan.Problems) > 0 {
				return result, withExitCode(exitDeclined, errors.New("nothing has changed:\n  "+strings.Join(plan.Problems, "\n  ")))
			}
			if !request.DryRun {
				result.Status, err = output.waitForAdoption(ctx, controls, plan.Resource, waitsForCopies)
			}
			return result, err
		}),
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "show the servers and the configuration diff, and change nothing")
	command.Flags().BoolVar(&request.AllowRestart, "allow-restart", false, "restart a server if one of its settings needs that")
	command.Flags().BoolVar(&waitsForCopies, "wait-for-seeding", false, "also wait until the other site's replicas are healthy")
	return command
}

// waitForAdoption returns once the owning site has a writable primary and healthy standbys.
func (p *printer) waitForAdoption(ctx context.Context, controls *client.Client, name string, waitsForCopies bool) (*api.ResourceStatus, error) {
	printed := map[string]string{}
	for ticker := time.NewTicker(adoptionPollInterval); ; {
		status, err := controls.GetStatus(ctx)
		if err != nil {
			return nil, withExitCode(exitIncomplete, fmt.Errorf("the agents continue the adoption: %w", err))
		}
		for _, resource := range status.Resources {
			if resource.Name != name {
				continue
			}
			pending := slices.DeleteFunc(slices.Clone(resource.Replicas), func(replica api.ReplicaStatus) bool {
				return replica.Healthy || !waitsForCopies && replica.Site != resource.Owner
			})
			isWritable := slices.ContainsFunc(resource.Replicas, func(replica api.ReplicaStatus) bool { return replica.Writable && replica.Agent == resource.Primary })
			if isWritable && len(pending) == 0 && (!waitsForCopies || resource.HealthyReplicaCount == resource.ReplicaCount) {
				return &resource, nil
			}
			p.setActivity(describeAdoption(resource))
			for _, replica := range pending {
				if printed[replica.Agent] != replica.Blocker && replica.Blocker != "" {
					printed[replica.Agent] = replica.Blocker
					p.printProgress("%s: %s", replica.Agent, replica.Blocker)
				}
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil, withExitCode(exitIncomplete, errors.New("the agents continue the adoption; repeat the command to wait for it"))
		}
	}
}

func describeAdoption(resource api.ResourceStatus) string {
	description := fmt.Sprintf("%d of %d replicas are healthy", resource.HealthyReplicaCount, resource.ReplicaCount)
	for _, replica := range resource.Replicas {
		for _, sent := range replica.Copies {
			description += fmt.Sprintf("; the copy to %s is at %s, ETA %s", sent.Receiver, formatCopiedShare(sent), formatRemainingTime(sent))
		}
	}
	return description
}

type adoptionReport struct {
	*api.AdoptionPlan
	// Status is set once the resource is adopted.
	Status *api.ResourceStatus `json:"status,omitempty"`
}

func (r adoptionReport) writeText(writer io.Writer) {
	for _, replica := range r.Replicas {
		description := replica.DescribeServer()
		switch {
		case replica.Management.IsAdopted():
			description = "already " + string(replica.Management)
		case replica.Server == api.ServerEmpty:
			description += "; gets a copy"
		case replica.Server == api.ServerStopped && r.Primary != "":
			description += "; becomes a standby, and loses what the primary lacks"
		case replica.Slot != "":
			description += "; its slot " + replica.Slot + " is dropped"
		}
		fmt.Fprintf(writer, "%s: %s\n", replica.Agent, description)
		table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
		for _, change := range replica.Changes {
			fmt.Fprintf(table, "  %s\t'%s' -> '%s'\t%s\n", change.Name, change.Current, change.Required, effectDescriptions[change.Effect])
		}
		table.Flush()
	}
	if status := r.Status; status != nil {
		fmt.Fprintf(writer, "%s is adopted: primary %s, epoch %d, %d of %d replicas healthy\n", status.Name, status.Primary, status.Epoch, status.HealthyReplicaCount, status.ReplicaCount)
	}
}
