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
	"golang.org/x/sync/singleflight"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	adoptionPollInterval = 200 * time.Millisecond
	maxTransientDuration = time.Minute
)

var effectDescriptions = map[api.ChangeEffect]string{
	api.EffectReload: "at once", api.EffectRestart: "NEEDS A RESTART", api.EffectNextStart: "at its next start",
}

// adopter adopts resources, and shares one status query among those that it waits for.
type adopter struct {
	*printer
	controls       *client.Client
	request        api.AdoptRequest
	waitsForCopies bool
	statusQueries  singleflight.Group
	// showsSteps is set for a single resource.
	showsSteps bool
}

func newAdoptCommand(output *printer) *cobra.Command {
	a := &adopter{printer: output}
	var selection resourceSelection
	command := &cobra.Command{
		Use:   "adopt {NAME... | --batch BATCH | --all}",
		Short: "Take over running databases or caches, and add their missing replicas",
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			a.controls, a.showsSteps = controls, len(arguments) == 1
			return output.runForSelection(ctx, controls, selection, arguments, isAnyResource, a.adoptResource)
		}),
	}
	selection.addFlags(command, 4)
	command.Flags().BoolVar(&a.request.DryRun, "dry-run", false, "show the servers and the configuration diff, and change nothing")
	command.Flags().BoolVar(&a.request.AllowRestart, "allow-restart", false, "restart a server if one of its settings needs that, and interrupt the proxies' sessions on a detached one")
	command.Flags().BoolVar(&a.waitsForCopies, "wait-for-seeding", false, "also wait until the other site's replicas are healthy")
	command.Flags().BoolVar(&a.request.StopPatroni, "stop-patroni", false, "first pause the Patroni cluster and stop its members, which leaves the servers running")
	return command
}

func (a *adopter) adoptResource(ctx context.Context, name string) (resourceReport, error) {
	request := a.request
	request.Resource = name
	a.setActivity("waiting for the agents")
	plan, err := client.CallWithoutTimeout(ctx, a.controls, rpc.Adopt, &request)
	if err != nil {
		return nil, err
	}
	result := adoptionReport{AdoptionPlan: plan}
	if len(plan.Problems) > 0 {
		return result, withExitCode(exitDeclined, errors.New("nothing has changed:\n  "+strings.Join(plan.Problems, "\n  ")))
	}
	if !request.DryRun {
		result.Status, err = a.waitForAdoption(ctx, plan.Resource)
	}
	return result, err
}

// pollResource returns the status of the resource called name after at most adoptionPollInterval.
func (a *adopter) pollResource(ctx context.Context, name string) (api.ResourceStatus, error) {
	shared, err, _ := a.statusQueries.Do("", func() (any, error) {
		if err := clock.Sleep(ctx, adoptionPollInterval); err != nil {
			return nil, err
		}
		status, err := a.controls.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		return status.Resources, nil
	})
	resources, _ := shared.([]api.ResourceStatus)
	if index := slices.IndexFunc(resources, func(resource api.ResourceStatus) bool { return resource.Name == name }); index >= 0 {
		return resources[index], nil
	}
	return api.ResourceStatus{}, err
}

// waitForAdoption returns once the owning site has a writable primary and healthy standbys.
func (a *adopter) waitForAdoption(ctx context.Context, name string) (*api.ResourceStatus, error) {
	for blockers := (blockerFilter{}); ; {
		resource, err := a.pollResource(ctx, name)
		if err != nil {
			return nil, withExitCode(exitIncomplete, fmt.Errorf("the agents continue the adoption; repeat the command to wait for it: %w", err))
		}
		pending := slices.DeleteFunc(slices.Clone(resource.Replicas), func(replica api.ReplicaStatus) bool {
			return replica.Healthy || !a.waitsForCopies && replica.Site != resource.Owner
		})
		isWritable := slices.ContainsFunc(resource.Replicas, func(replica api.ReplicaStatus) bool { return replica.Writable && replica.Agent == resource.Primary })
		if isWritable && len(pending) == 0 && (!a.waitsForCopies || resource.HealthyReplicaCount == resource.ReplicaCount) {
			return &resource, nil
		}
		a.setActivity(name + ": " + describeAdoption(resource))
		for _, replica := range pending {
			if blockers.markIfDue(replica.Agent, replica.Blocker, a.showsSteps, time.Now()) {
				a.printProgress("%s on %s: %s", name, replica.Agent, replica.Blocker)
			}
		}
	}
}

// blockerFilter holds the latest blocker of each agent.
type blockerFilter map[string]observedBlocker

type observedBlocker struct {
	text        string
	firstSeenAt time.Time
	isPrinted   bool
}

// markIfDue is true once for each blocker that has lasted. With showsSteps it need not have, unless it quotes a
// server's refusal, which every starting server gives.
func (f blockerFilter) markIfDue(agent, text string, showsSteps bool, now time.Time) (isDue bool) {
	observed := f[agent]
	if observed.text != text {
		observed = observedBlocker{text: text, firstSeenAt: now}
	}
	isTransient := (!showsSteps || strings.Contains(text, "FATAL")) && now.Sub(observed.firstSeenAt) < maxTransientDuration
	isDue = text != "" && !observed.isPrinted && !isTransient
	observed.isPrinted = observed.isPrinted || isDue
	f[agent] = observed
	return isDue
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

func (r adoptionReport) summarizeResult() string {
	if status := r.Status; status != nil {
		return fmt.Sprintf("primary %s, epoch %d, %d of %d replicas healthy", status.Primary, status.Epoch, status.HealthyReplicaCount, status.ReplicaCount)
	}
	var adoptedCount, copyCount, changeCount int
	for _, replica := range r.Replicas {
		changeCount += len(replica.Changes)
		if replica.Management.IsAdopted() {
			adoptedCount++
		} else if replica.Server == api.ServerEmpty {
			copyCount++
		}
	}
	return fmt.Sprintf("%d replicas are already adopted, %d would get a copy, and %d settings would change", adoptedCount, copyCount, changeCount)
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
		if replica.HasPatroni {
			description += "; its Patroni is paused and stopped first"
		}
		fmt.Fprintf(writer, "%s: %s\n", replica.Agent, description)
		table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
		for _, change := range replica.Changes {
			fmt.Fprintf(table, "  %s\t'%s' -> '%s'\t%s\n", change.Name, change.Current, change.Required, effectDescriptions[change.Effect])
		}
		table.Flush()
	}
	if status := r.Status; status != nil {
		fmt.Fprintf(writer, "%s is adopted: %s\n", status.Name, r.summarizeResult())
	}
}
