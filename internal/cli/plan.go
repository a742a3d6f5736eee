package cli

import (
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

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/intake"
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
	command.Flags().DurationVar(&flags.roundTripTime, "rtt", 9*time.Millisecond, "round-trip time between the sites; for evaluate and why, the default is the plan's")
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
	command := &cobra.Command{
		Use:   "plan FILE... --output plan.json",
		Short: "Choose the batches and their order from trace files or directories, or from " + clusterArgument,
		Args:  cobra.MinimumNArgs(1),
	}
	command.RunE = output.bindAction(func(ctx context.Context, paths []string) (report, error) {
		if command.Flags().Changed("max-batch-size") && options.MaxBatchSize < 1 {
			return nil, withExitCode(exitUsage, fmt.Errorf("--max-batch-size is %d, expected 1 or more", options.MaxBatchSize))
		}
		var err error
		if options.Kept, err = readKeptBatches(previousPath, lastKeptBatch); err != nil {
			return nil, err
		}
		if previousPath == "" && slices.Contains(paths, clusterArgument) {
			if options.Kept, err = readBegunBatches(ctx); err != nil {
				return nil, err
			}
		}
		model, err := flags.loadModel(ctx, output, paths)
		if err != nil {
			return nil, err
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
	command.Flags().IntVar(&options.MaxBatchSize, "max-batch-size", 0, "most members in a batch (default: a size that splits no tight group)")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the search")
	command.Flags().StringVar(&outputPath, "output", "", "plan file to write")
	command.Flags().StringVar(&previousPath, "previous", "", "plan whose first batches have moved")
	command.Flags().StringVar(&lastKeptBatch, "keep-through", "", "last batch of the previous plan that the new plan keeps")
	command.MarkFlagsRequiredTogether("previous", "keep-through")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.AddCommand(newPlanEvaluateCommand(output), newPlanWhyCommand(output), newPlanDiffCommand(output), newPlanDrawCommand(output))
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
	plan, err := readPlanFile[planner.Plan](path)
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

// readKeptBatches returns the plan at path up to lastBatch, or an empty plan if path is empty.
func readKeptBatches(path, lastBatch string) (domain.Plan, error) {
	if path == "" {
		return domain.Plan{}, nil
	}
	previous, err := readReviewedPlan(path)
	if err != nil {
		return domain.Plan{}, err
	}
	index := slices.IndexFunc(previous.Batches, func(batch domain.Batch) bool { return batch.Name == lastBatch })
	if index < 0 {
		return domain.Plan{}, fmt.Errorf("%s has no batch %q", path, lastBatch)
	}
	return domain.Plan{Batches: previous.Batches[:index+1], Affinity: previous.Affinity}, nil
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
	writeList(writer, "Owner affinity", rules)
	writeList(writer, "Seeding", seeding)
	writeList(writer, "Tight dependencies that are cut", dependencies)
	writeList(writer, "Violations", r.Violations)
	writeList(writer, "Warnings", r.Warnings)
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
