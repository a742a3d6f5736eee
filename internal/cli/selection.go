package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

const maxConcurrency = 64

var outcomeNames = map[int]string{exitDone: "done", exitError: "failed", exitDeclined: "declined", exitIncomplete: "incomplete"}

// resourceSelection holds the flags with which a command applies to several resources.
type resourceSelection struct {
	batch       string
	selectsAll  bool
	concurrency int
}

// resourceReport is the result of a command for one resource.
type resourceReport interface {
	report
	// summarizeResult returns one line.
	summarizeResult() string
}

// resourceAction runs a command for one resource. It may return a report together with an error.
type resourceAction func(ctx context.Context, name string) (resourceReport, error)

func (s *resourceSelection) addFlags(command *cobra.Command, defaultConcurrency int) {
	command.Flags().StringVar(&s.batch, "batch", "", "select the resources of this batch")
	command.Flags().BoolVar(&s.selectsAll, "all", false, "select every resource")
	command.Flags().IntVar(&s.concurrency, "concurrency", defaultConcurrency, "number of resources at a time")
	command.MarkFlagsMutuallyExclusive("batch", "all")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("batch", completeNames(batchNames)))
	command.Args = s.checkArguments
}

func (s *resourceSelection) checkArguments(_ *cobra.Command, names []string) error {
	if (len(names) > 0) == (s.selectsAll || s.batch != "") {
		return errors.New("expected either resource names, --batch or --all")
	}
	if s.concurrency < 1 || s.concurrency > maxConcurrency {
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", s.concurrency, maxConcurrency)
	}
	return nil
}

// listNames returns names without repetitions, or else the resources that the flags select and for which applies is true.
func (s *resourceSelection) listNames(ctx context.Context, controls *client.Client, names []string, applies func(api.ResourceStatus) bool) ([]string, error) {
	if len(names) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(names))), nil
	}
	status, err := controls.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	batchIndex := slices.IndexFunc(status.Batches, func(batch api.BatchStatus) bool { return batch.Name == s.batch })
	if batchIndex < 0 && !s.selectsAll {
		return nil, fmt.Errorf("the plan has no batch %q", s.batch)
	}
	for _, resource := range status.Resources {
		if applies(resource) && (s.selectsAll || slices.Contains(status.Batches[batchIndex].Resources, resource.Name)) {
			names = append(names, resource.Name)
		}
	}
	return names, nil
}

func isAnyResource(api.ResourceStatus) bool { return true }

// runForSelection returns the full report for a single name, and otherwise a table.
func (p *printer) runForSelection(ctx context.Context, controls *client.Client, selection resourceSelection, arguments []string,
	applies func(api.ResourceStatus) bool, action resourceAction,
) (report, error) {
	if len(arguments) == 1 {
		return action(ctx, arguments[0])
	}
	names, err := selection.listNames(ctx, controls, arguments, applies)
	if err != nil {
		return nil, err
	}
	table := p.runForEach(ctx, names, selection.concurrency, action)
	return table, table.findFailure()
}

// runForEach continues after a failure. The end of ctx leaves the remaining resources incomplete.
func (p *printer) runForEach(ctx context.Context, names []string, concurrency int, action resourceAction) resultTable {
	table := resultTable{Results: make([]resourceResult, len(names))}
	var finishedCount atomic.Int64
	var actions errgroup.Group
	actions.SetLimit(concurrency)
	for _, index := range listStartOrder(len(names), concurrency) {
		name := names[index]
		if ctx.Err() != nil {
			table.Results[index] = buildResourceResult(name, nil, withExitCode(exitIncomplete, errors.New("not started")))
			continue
		}
		actions.Go(func() error {
			result, err := action(ctx, name)
			table.Results[index] = buildResourceResult(name, result, err)
			p.printProgress("%d of %d: %s: %s", finishedCount.Add(1), len(names), name, table.Results[index].Outcome)
			return nil
		})
	}
	_ = actions.Wait() // Each failure is part of the table.
	return table
}

// listStartOrder returns each index below count once, such that concurrency consecutive ones are far apart.
// Neighbours in an inventory tend to share a host, whose budget for background work their copies would share.
func listStartOrder(count, concurrency int) (indexes []int) {
	stride := (count + concurrency - 1) / concurrency
	for offset := range stride {
		for index := offset; index < count; index += stride {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

type resourceResult struct {
	Resource string `json:"resource"`
	Outcome  string `json:"outcome"`
	Detail   string `json:"detail"`
	Result   report `json:"result,omitempty"`
}

func buildResourceResult(name string, result resourceReport, err error) resourceResult {
	if err == nil {
		return resourceResult{Resource: name, Outcome: outcomeNames[exitDone], Detail: result.summarizeResult(), Result: result}
	}
	code := getExitCode(err, exitError)
	return resourceResult{Resource: name, Outcome: outcomeNames[code], Detail: strings.Join(strings.Fields(err.Error()), " "), Result: result}
}

type resultTable struct {
	Results []resourceResult `json:"results"`
}

// findFailure selects exitDeclined only if nothing has changed.
func (t resultTable) findFailure() error {
	counts := map[string]int{}
	for _, result := range t.Results {
		counts[result.Outcome]++
	}
	remainingCount := len(t.Results) - counts[outcomeNames[exitDone]]
	err := fmt.Errorf("%d of %d resources are not done; remove the causes and repeat the command, which keeps what is done", remainingCount, len(t.Results))
	switch {
	case remainingCount == 0:
		return nil
	case counts[outcomeNames[exitError]] > 0:
		return err
	case counts[outcomeNames[exitDeclined]] == len(t.Results):
		return withExitCode(exitDeclined, err)
	default:
		return withExitCode(exitIncomplete, err)
	}
}

func (t resultTable) writeText(writer io.Writer) {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RESOURCE\tOUTCOME\tDETAIL")
	for _, result := range t.Results {
		fmt.Fprintf(table, "%s\t%s\t%s\n", result.Resource, result.Outcome, result.Detail)
	}
	_ = table.Flush()
}
