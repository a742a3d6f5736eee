package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/internal/planner"
)

var labRoutes = map[string]load.Kind{
	"gateway POST /checkout": load.KindCheckout, "gateway GET /orders": load.KindReadOrders,
	"gateway POST /reviews": load.KindReview, "gateway GET /browse": load.KindBrowse,
	"gateway POST /profile": load.KindChangeProfile, "gateway GET /profile": load.KindReadProfile,
}

// labClient runs the siteshift binary against the lab in directory. It keeps the first error.
type labClient struct {
	binary, directory string
	err               error
}

func (c *labClient) runCommand(result any, arguments ...string) {
	if c.err != nil {
		return
	}
	command := exec.Command(c.binary, append(arguments, "--json")...)
	command.Env = append(os.Environ(), "SITESHIFT_CONFIG="+filepath.Join(c.directory, "client.yaml"))
	if output, err := command.Output(); err != nil {
		c.err = fmt.Errorf("siteshift %v: %w: %s", arguments, err, output)
	} else if result != nil {
		c.err = json.Unmarshal(output, result)
	}
}

// measureMeans sends load, and returns the mean latency in milliseconds of each kind of request that
// enters at site, or at any site if it is empty.
func (c *labClient) measureMeans(site domain.Site) map[load.Kind]float64 {
	var report load.Report
	if c.runCommand(&report, "lab", "load", "--directory", c.directory, "--duration", "8s", "--rate", "50"); c.err != nil {
		return nil
	}
	var history []byte
	history, c.err = os.ReadFile(report.HistoryFile)
	means, counts := map[load.Kind]float64{}, map[load.Kind]float64{}
	for line := range bytes.Lines(history) {
		var operation load.Operation
		if c.err = json.Unmarshal(line, &operation); c.err != nil {
			return nil
		}
		if site == "" || operation.Site == site {
			counts[operation.Kind]++
			means[operation.Kind] += (load.ConvertToMilliseconds(operation.GetLatency()) - means[operation.Kind]) / counts[operation.Kind]
		}
	}
	return means
}

// compareWithLab migrates a fresh lab, and compares each route's predicted mean in each state with
// the measured rise over requests that cross no link. It then rolls every batch back.
func compareWithLab(binary, directory string, roundTripTime time.Duration) error {
	client := &labClient{binary: binary, directory: directory}
	evaluate := []string{"plan", "evaluate", filepath.Join(directory, "plan.json"), filepath.Join(directory, "traces"), "--inventory", filepath.Join(directory, "inventory.yaml"), "--rtt", roundTripTime.String()}
	var plan planner.Plan
	client.runCommand(&plan, evaluate...)
	client.runCommand(nil, "lab", "link", "--directory", directory, "set", "--rtt", roundTripTime.String())
	client.measureMeans("") // Warms the caches and the connection pools.
	baseline := client.measureMeans("north")
	var deviations []float64
	var withinCount int
	fmt.Println("| State | Route | Predicted, ms | Measured, ms |\n|---|---|---|---|")
	for _, batch := range plan.Batches {
		for _, weight := range []string{"5", "20", "100"} {
			var state planner.State
			client.runCommand(&state, append(evaluate, "--moved-through", batch.Name, "--weight", batch.Name+"="+weight)...)
			client.runCommand(nil, "batch", "advance", batch.Name, "--to", weight, "--skip-analysis")
			means := client.measureMeans("")
			for _, predicted := range state.Routes {
				if kind, isClientRoute := labRoutes[predicted.Route]; isClientRoute && client.err == nil {
					measured := means[kind] - baseline[kind]
					deviation := math.Abs(measured - predicted.MeanMilliseconds)
					if deviations = append(deviations, deviation); deviation <= max(0.15*measured, plan.RoundTripMilliseconds) {
						withinCount++
					}
					fmt.Printf("| %s@%s | %s | %.1f | %.1f |\n", batch.Name, weight, predicted.Route, predicted.MeanMilliseconds, measured)
				}
			}
		}
	}
	for _, batch := range slices.Backward(plan.Batches) {
		client.runCommand(nil, "batch", "rollback", batch.Name)
	}
	summary := load.SummarizeLatencies(deviations)
	fmt.Printf("%d of %d within 15%% or one RTT; median error %.1f ms, worst %.1f ms\n", withinCount, len(deviations), summary.Median, summary.Max)
	return client.err
}
