package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/control/intake"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner"
)

// modelFlags are the flags of every command that replays traces.
type modelFlags struct {
	inventoryPath string
	roundTripTime time.Duration
	// hasRoundTripTime reports whether the command line has --rtt.
	hasRoundTripTime func() bool
	// basis describes the traces that loadModel has read.
	basis *domain.PlanBasis
}

func addModelFlags(command *cobra.Command, flags *modelFlags) {
	command.Flags().StringVar(&flags.inventoryPath, "inventory", "", "inventory file with services, resources and planning constraints")
	command.Flags().DurationVar(&flags.roundTripTime, "rtt", 9*time.Millisecond,
		"round-trip time between the sites; for evaluate and why, the default is the plan's")
	flags.hasRoundTripTime = func() bool { return command.Flags().Changed("rtt") }
}

func (f *modelFlags) loadModel(ctx context.Context, output *printer, paths []string) (*planner.Model, error) {
	if f.roundTripTime <= 0 {
		return nil, withExitCode(exitUsage, fmt.Errorf("--rtt is %v, expected a positive duration", f.roundTripTime))
	}
	graph, inv, err := importTraces(ctx, output, paths, f.inventoryPath)
	if err != nil {
		return nil, err
	}
	output.printProgress("imported %d spans: %d nodes, %d edges, %d routes", graph.SpanCount, len(graph.Nodes), len(graph.Edges), len(graph.Routes))
	output.setActivity("replaying the traces")
	f.basis = intake.NewPlanBasis(graph, f.roundTripTime)
	return planner.NewModel(graph, inv, f.roundTripTime)
}

func newPlanCommand(output *printer) *cobra.Command {
	var flags modelFlags
	var options planner.Options
	var outputPath, previousPath, lastKeptBatch string
	var isFromScratch bool
	command := &cobra.Command{
		Use:   "plan FILE... --output plan.json",
		Short: "Choose the batches and their order from trace files or directories, or from " + clusterArgument,
		Args:  cobra.MinimumNArgs(1),
	}
	command.RunE = output.bindAction(func(ctx context.Context, paths []string) (report, error) {
		for flag, value := range map[string]int{"max-batch-size": options.MaxBatchSize, "batch-count": options.BatchCount} {
			if command.Flags().Changed(flag) && value < 1 {
				return nil, withExitCode(exitUsage, fmt.Errorf("--%s is %d, expected 1 or more", flag, value))
			}
		}
		var err error
		switch {
		case previousPath != "":
			options.Kept, options.Previous, err = readPreviousPlan(previousPath, lastKeptBatch)
		case lastKeptBatch != "":
			err = withExitCode(exitUsage, errors.New("--keep-through needs --previous"))
		case slices.Contains(paths, clusterArgument):
			options.Kept, options.Previous, err = readAppliedPlan(ctx)
		}
		if err != nil {
			return nil, err
		}
		if isFromScratch {
			options.Previous = nil
		}
		model, err := flags.loadModel(ctx, output, paths)
		if err != nil {
			return nil, err
		}
		if err := model.CheckGraphNodes(); err != nil {
			if !slices.Contains(paths, clusterArgument) {
				return nil, err
			}
			// A few minutes of traffic may lack a database that is rarely used.
			output.printWarnings([]string{err.Error()})
		}
		output.setActivity("searching for the batches and their order")
		plan, err := model.CreatePlan(options)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		plan.Basis = flags.basis
		content, err := json.MarshalIndent(plan, "", "  ")
		if err != nil {
			return nil, err
		}
		if err := writeOutputFile(outputPath, append(content, '\n')); err != nil {
			return nil, err
		}
		return planReport{plan}, nil
	})
	addModelFlags(command, &flags)
	command.Flags().IntVar(&options.MaxBatchSize, "max-batch-size", 0, "most members in a batch")
	command.Flags().IntVar(&options.BatchCount, "batch-count", 0, "number of batches to aim for (default: up to 20, fewer if that meets more budgets)")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the search")
	command.Flags().StringVar(&outputPath, "output", "", "plan file to write")
	command.Flags().StringVar(&previousPath, "previous", "", "plan to revise with few changes (default for "+clusterArgument+": the applied plan)")
	command.Flags().StringVar(&lastKeptBatch, "keep-through", "", "last batch of the previous plan that has begun, and so cannot change")
	command.Flags().BoolVar(&isFromScratch, "from-scratch", false, "choose every pending batch again, whatever the previous plan says")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.AddCommand(newPlanEvaluateCommand(output), newPlanWhyCommand(output), newPlanDiffCommand(output), newPlanDrawCommand(output),
		newPlanCalendarCommand(output))
	return command
}

// writeOutputFile replaces a regular file atomically. It writes to a device or a pipe in place.
func writeOutputFile(path string, content []byte) error {
	if info, statError := os.Stat(path); statError == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, 0o644)
	}
	if err := renameio.WriteFile(path, content, 0o644); err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	return nil
}

// readReviewedPlan reads a plan file with its explanations.
func readReviewedPlan(path string) (*planner.Plan, error) {
	plan, err := readPlanFile(path)
	switch {
	case err != nil:
		return nil, err
	case plan.FormatVersion > domain.PlanFormatVersion:
		return nil, fmt.Errorf("%s: format_version is %d, but this build reads version %d", path, plan.FormatVersion, domain.PlanFormatVersion)
	case len(plan.Batches) == 0:
		return nil, fmt.Errorf("%s: the file has no batches, expected a plan", path)
	}
	names := map[string]bool{"": true}
	for index, batch := range plan.Batches {
		if names[batch.Name] {
			return nil, fmt.Errorf("%s: the name of batch %d is %q, expected one that is unique and not empty", path, index+1, batch.Name)
		}
		names[batch.Name] = true
	}
	return plan, nil
}

// useRoundTripTimeOf makes the RTT that plan was priced at the default of --rtt.
func (f *modelFlags) useRoundTripTimeOf(plan *planner.Plan) {
	if !f.hasRoundTripTime() && plan.RoundTripMilliseconds > 0 {
		f.roundTripTime = time.Duration(plan.RoundTripMilliseconds * float64(time.Millisecond))
	}
}

// readPreviousPlan splits the plan at path after lastKeptBatch, which may be empty.
func readPreviousPlan(path, lastKeptBatch string) (kept domain.Plan, pending *planner.Plan, err error) {
	pending, err = readReviewedPlan(path)
	if err != nil {
		return kept, nil, err
	}
	keptCount := 1 + slices.IndexFunc(pending.Batches, func(batch domain.Batch) bool { return batch.Name == lastKeptBatch })
	if keptCount == 0 && lastKeptBatch != "" {
		return kept, nil, fmt.Errorf("%s has no batch %q", path, lastKeptBatch)
	}
	kept = pending.Plan
	kept.Batches, pending.Batches = pending.Batches[:keptCount], pending.Batches[keptCount:]
	return kept, pending, nil
}

type planReport struct{ *planner.Plan }

func (r planReport) writeText(writer io.Writer) {
	for index, batch := range r.Batches {
		fmt.Fprintf(writer, "%d. %s: %s\n", index+1, batch.Name, strings.Join(batch.Members, " "))
	}
	fmt.Fprintln(writer)
	writeStates(writer, r.States...)
	var rules, dependencies, seeding []string
	for _, rule := range r.Affinity {
		rules = append(rules, formatAffinityRule(rule))
	}
	for _, cut := range r.CutDependencies {
		dependencies = append(dependencies, fmt.Sprintf("%s -> %s adds %g ms to %s", cut.From, cut.To, cut.P99Milliseconds, cut.Route))
	}
	for _, step := range r.Seeding {
		seeding = append(seeding, fmt.Sprintf("%s: %.1f GB from hour %.1f to hour %.1f", step.Batch, float64(step.ByteCount)/1e9, step.StartHours, step.EndHours))
	}
	fmt.Fprintf(writer, "\nAt worst, the mean rises by %g ms and one route's mean by %g ms.\n", r.WorstMeanMilliseconds, r.WorstRouteMilliseconds)
	if len(rules) > 0 {
		fmt.Fprintf(writer, "Until a batch's stores move, affinity keeps %.0f%% of the calls at the source site. Services with every call pinned: %d.\n",
			100*r.PinnedCallShare, r.PinnedServiceCount)
	}
	writeList(writer, "Owner affinity", rules)
	writeList(writer, "Seeding", seeding)
	writeList(writer, "Tight dependencies that are cut", dependencies)
	writeList(writer, "Violations", r.Violations)
	writeAdvice(writer, r.Advice)
	writeList(writer, "Changes from the previous plan", formatMemberChanges(r.Changes))
	writeList(writer, "Warnings", r.Warnings)
}

func writeAdvice(writer io.Writer, advice planner.Advice) {
	var routes, remedies []string
	for _, route := range advice.DegradedRoutes {
		var causes []string
		for _, cause := range route.Causes {
			causes = append(causes, fmt.Sprintf("%s -> %s (%.2g)", cause.From, cause.To, cause.CallsPerRequest))
		}
		routes = append(routes, fmt.Sprintf("%s: from %s until %s, because of %s",
			route.Route, route.FirstState, cmp.Or(route.EndState, "after the last batch"), strings.Join(causes, ", ")))
	}
	for _, remedy := range advice.Remedies {
		remedies = append(remedies, fmt.Sprintf("%s %s: routes back within budget: %d; saves %g ms over the budgets and %g ms of the worst mean",
			remedy.Kind, strings.Join(append([]string{remedy.Node}, remedy.Stores...), " with "),
			remedy.RestoredRouteCount, remedy.SavedExcessMilliseconds, remedy.SavedMeanMilliseconds))
	}
	writeList(writer, "Degraded routes, with the crossings of a request", routes)
	writeList(writer, "What serving a node at both sites would save", remedies)
}

func formatAffinityRule(rule domain.AffinityRule) string {
	return strings.TrimSpace(rule.Service+" "+rule.Operation) + " runs at the owner of " + rule.Store
}

func writeStates(writer io.Writer, states ...planner.State) {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STATE\tMEAN\tWORST ROUTE\tLINK\tCOSTLIEST CROSSINGS")
	for _, state := range states {
		var crossings []string
		for _, crossing := range state.Crossings {
			crossings = append(crossings, crossing.From+" -> "+crossing.To)
		}
		fmt.Fprintf(table, "%s\t+%.1f ms\t+%.1f ms %s\t%.2f Mbit/s\t%s\n", state.Name, state.MeanMilliseconds,
			state.WorstRouteMilliseconds, state.WorstRoute, state.LinkBytesPerSecond*8/1e6, strings.Join(crossings, ", "))
	}
	_ = table.Flush()
}
