// Command planner compares siteshift's plans with gpmetis and with exhaustive search on generated
// estates, and writes the traces of those estates.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/callgraph"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner"
)

func main() {
	names := flag.String("estates", "", "comma-separated estate shapes (default: all)")
	seed := flag.Uint64("seed", 1, "seed of the estates")
	spanCount := flag.Int("spans", 1_000_000, "spans in each trace sample")
	sizeLimit := flag.Int("max-batch-size", 60, "most members in a batch, or a tenth of the services if that is less")
	flag.Parse()
	selected := slices.DeleteFunc(slices.Clone(shapes), func(s shape) bool { return *names != "" && !slices.Contains(strings.Split(*names, ","), s.name) })
	var err error
	switch {
	case len(selected) == 0:
		err = fmt.Errorf("-estates is %q, which names no shape", *names)
	case flag.Arg(0) == "metis":
		fmt.Println("| Estate | Nodes | Limit | Batches | Mean, ms | gpmetis | Ratio | Worst route, ms | gpmetis | Ratio | Planning |\n|---|---|---|---|---|---|---|---|---|---|---|")
		for _, current := range selected {
			err = errors.Join(err, compareWithMetis(current, *seed, *spanCount, min(*sizeLimit, current.serviceCount/10)))
		}
	case flag.Arg(0) == "exhaustive":
		err = compareWithExhaustiveSearch(200, *seed*1000)
	case flag.Arg(0) == "traces":
		output := bufio.NewWriter(os.Stdout)
		err = errors.Join(generateEstate(selected[0], *seed).writeTraces(output, *spanCount, *seed), output.Flush())
	default:
		err = errors.New("usage: go run ./bench/planner [flags] metis|exhaustive|traces")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// sampleModel imports a new sample of the estate's traces.
func sampleModel(source *estate, spanCount int, seed uint64) (*callgraph.Graph, *planner.Model, error) {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(source.writeTraces(writer, spanCount, seed)) }()
	builder := callgraph.NewBuilder(nil)
	if err := builder.ReadSpans(reader); err != nil {
		return nil, nil, err
	}
	graph, err := builder.Build(nil)
	if err != nil {
		return nil, nil, err
	}
	model, err := planner.NewModel(graph, nil, 9*time.Millisecond)
	return graph, model, err
}

// compareWithMetis plans from one sample and scores every state on another. The partitions of
// gpmetis get affinity rules too, and each of its figures is the best of any seed on the scored
// sample. A node that only the scored sample has moves with a caller.
func compareWithMetis(parameters shape, seed uint64, spanCount, sizeLimit int) error {
	source := generateEstate(parameters, seed)
	graph, model, err := sampleModel(source, spanCount, 2*seed)
	if err != nil {
		return err
	}
	heldOutGraph, heldOut, err := sampleModel(source, spanCount, 2*seed+1)
	if err != nil {
		return err
	}
	start := time.Now()
	plan, err := model.CreatePlan(planner.Options{MaxBatchSize: sizeLimit, Seed: 1})
	if err != nil {
		return err
	}
	duration := time.Since(start)
	rivals, err := planWithMetis(graph, sizeLimit)
	if err != nil {
		return err
	}
	own, best := cost{}, cost{math.Inf(1), math.Inf(1)}
	for index, batches := range append(rivals, plan.Batches) {
		affinity, err := model.ChooseAffinity(batches)
		if err != nil {
			return err
		}
		prediction, err := heldOut.PredictPlan(domain.Plan{Batches: addUnseenNodes(batches, heldOutGraph), Affinity: affinity})
		if err != nil {
			return err
		}
		if own = (cost{prediction.WorstMeanMilliseconds, prediction.WorstRouteMilliseconds}); index < len(rivals) {
			best = cost{min(best.mean, own.mean), min(best.route, own.route)}
		}
	}
	fmt.Printf("| %s | %d | %d | %d | %.2f | %.2f | %.2f | %.1f | %.1f | %.2f | %.1f s |\n", parameters.name, len(graph.Nodes), sizeLimit, len(plan.Batches),
		own.mean, best.mean, own.mean/best.mean, own.route, best.route, own.route/best.route, duration.Seconds())
	return nil
}

func addUnseenNodes(batches []domain.Batch, graph *callgraph.Graph) []domain.Batch {
	batchOf := map[string]int{}
	for index, batch := range batches {
		for _, name := range batch.Members {
			batchOf[name] = index + 1
		}
	}
	for range layerCount {
		for _, edge := range graph.Edges {
			if caller := batchOf[edge.From]; caller > 0 && batchOf[edge.To] == 0 {
				batchOf[edge.To], batches[caller-1].Members = caller, append(batches[caller-1].Members, edge.To)
			}
		}
	}
	return batches
}
