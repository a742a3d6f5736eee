package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/generated"
	"siteshift.example/siteshift/test/fault/history"
)

const (
	historySuffix = ".history"
	planFile      = "plan.json"
	// Each site probes each database of a batch during its cutover.
	writeProbeInterval   = 20 * time.Millisecond
	probeConnectionCount = 2
	probeWarmUp          = 500 * time.Millisecond
	// maxAttemptCount limits the repetitions of a command that a fault or a thin sample has stopped.
	maxAttemptCount = 15
	recorderRate    = 60
)

// migration is the operator's script.
type migration struct {
	*deployment
	options
	// commands records the commands, and checks the epochs of a few resources with clients of its own.
	commands *history.Recorder
	probes   *recorder
}

// runMigration plans from the cluster's traces, moves every batch, rolls the checkout's batch back and
// moves it again, and moves the migration state. Repeating it continues with the first batch that has not moved.
func runMigration(ctx context.Context, d *deployment, o options) (err error) {
	m := &migration{deployment: d, options: o}
	if err := m.waitForSource(ctx); err != nil {
		return err
	}
	if m.probes, err = startRecorder(o.outputDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.probes.Close()) }()
	if m.commands, err = history.StartRecording(ctx, m.buildRecorderConfig()); err != nil {
		return err
	}
	scriptError := m.runScript(ctx)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	recorded, err := m.commands.Finish(ctx)
	return errors.Join(scriptError, err, recorded.WriteFile(filepath.Join(o.outputDirectory, recorded.ID+historySuffix)))
}

// waitForSource returns when every resource has three healthy replicas.
func (m *migration) waitForSource(ctx context.Context) error {
	controls, err := client.Load(filepath.Join(m.directory, clientFile))
	if err != nil {
		return err
	}
	defer controls.Close()
	return waitForReplicas(ctx, controls, m.resourceNames, replicaCount)
}

func waitForReplicas(ctx context.Context, controls *client.Client, names []string, expectedCount int) error {
	return waitUntil(ctx, func() error {
		status, err := controls.GetStatus(ctx)
		if err != nil {
			return err
		}
		seededCount := 0
		for _, resource := range status.Resources {
			if slices.Contains(names, resource.Name) && (resource.HealthyReplicaCount < expectedCount || resource.Primary == "") {
				return fmt.Errorf("%s has %d healthy replicas, expected %d: %v", resource.Name, resource.HealthyReplicaCount, expectedCount, resource.Blockers)
			}
			if resource.HealthyReplicaCount > replicaCount {
				seededCount++
			}
		}
		slog.Info("replicas are healthy", "resource_count", len(names), "unseeded_resource_count", len(status.Resources)-seededCount)
		return nil
	})
}

// buildRecorderConfig selects the checkout's database, the busiest one and a cache.
func (m *migration) buildRecorderConfig() history.Config {
	config := history.Config{ClientConfigPath: filepath.Join(m.directory, clientFile), Rate: recorderRate, Seed: m.Seed}
	busiest := slices.MaxFunc(m.workload.Databases, func(a, b generated.Database) int { return cmp.Compare(a.WriteShare, b.WriteShare) })
	for _, name := range slices.Compact([]string{generated.CheckoutDatabase, busiest.Name, m.workload.Caches[0]}) {
		resource := history.Resource{Name: name}
		for _, site := range sites {
			resource.ProxyURLs = append(resource.ProxyURLs, m.formatResourceURL(m.getProbeHost(site, name), name))
		}
		config.Resources = append(config.Resources, resource)
	}
	return config
}

func (m *migration) runScript(ctx context.Context) error {
	for {
		var status *api.Status
		if err := waitUntil(ctx, func() (err error) {
			status, err = m.commands.GetControls().GetStatus(ctx)
			return err
		}); err != nil {
			return err
		}
		var err error
		switch index := slices.IndexFunc(status.Batches, func(batch api.BatchStatus) bool { return batch.State != api.BatchMoved }); {
		case len(status.Batches) == 0:
			err = errors.Join(clock.Sleep(ctx, m.traceDuration), m.applyPlan(ctx), clock.Sleep(ctx, baselineStateCount*m.stateDuration))
		case index < 0:
			return m.repeatCommand(ctx, api.Command{Kind: api.CommandMoveControl, Site: lab.Ridge})
		default:
			if err = m.moveBatch(ctx, status.Batches[index]); errors.Is(err, errDrift) {
				err = m.applyPlan(ctx)
			}
		}
		if err != nil {
			return err
		}
	}
}

// applyPlan waits until the traces are sufficient for a plan.
func (m *migration) applyPlan(ctx context.Context) error {
	path := filepath.Join(m.outputDirectory, planFile)
	return waitUntil(ctx, func() error {
		for _, arguments := range [][]string{
			{"plan", "@cluster", "--inventory", filepath.Join(m.directory, inventoryFile), "--rtt", m.roundTripTime.String(), "--output", path},
			{"apply", path},
		} {
			command := exec.CommandContext(ctx, m.executable, arguments...)
			command.Env = append(os.Environ(), "SITESHIFT_CONFIG="+filepath.Join(m.directory, clientFile))
			output, err := command.CombinedOutput()
			slog.Info("siteshift "+arguments[0], "error", err, "output", fmt.Sprintf("%.600s", output))
			if err != nil {
				return fmt.Errorf("siteshift %s: %w: %s", arguments[0], err, output)
			}
		}
		return nil
	})
}

func (m *migration) moveBatch(ctx context.Context, batch api.BatchStatus) error {
	weights := []domain.Weight{5, 20, 100}
	if slices.Contains(batch.Resources, generated.CheckoutDatabase) {
		weights = append(weights, slices.Repeat([]domain.Weight{0, 5, 20, 100}, m.rollbackCount)...)
	}
	for _, weight := range weights[slices.IndexFunc(weights, func(weight domain.Weight) bool { return weight >= batch.Weight }):] {
		if err := m.changeWeight(ctx, batch, weight); err != nil {
			return err
		}
	}
	return nil
}

// changeWeight keeps the new state for stateDuration, and probes the databases if they move.
func (m *migration) changeWeight(ctx context.Context, batch api.BatchStatus, weight domain.Weight) error {
	command := api.Command{Kind: api.CommandAdvance, Batch: batch.Name, Weight: &weight, SkipAnalysis: m.skipsAnalysis}
	if weight == 0 {
		command.Kind = api.CommandRollback
	} else if err := waitForReplicas(ctx, m.commands.GetControls(), batch.Resources, 2*replicaCount); err != nil {
		return err
	}
	if weight == 0 || weight == 100 {
		stopProbes, err := m.probeDatabases(ctx, batch.Resources)
		defer stopProbes()
		if err != nil {
			return err
		}
	}
	if err := m.repeatCommand(ctx, command); err != nil {
		return err
	}
	return clock.Sleep(ctx, m.stateDuration)
}

func (m *migration) probeDatabases(ctx context.Context, resources []string) (stop func(), err error) {
	var schedules sync.WaitGroup
	probeCtx, cancel := context.WithCancel(ctx)
	stop = func() {
		cancel()
		schedules.Wait()
	}
	for index, database := range m.workload.Databases {
		for _, site := range sites {
			if !slices.Contains(resources, database.Name) {
				continue
			}
			runProbes, err := m.probes.startWriteProbes(ctx, index, m.formatResourceURL(m.getProbeHost(site, database.Name), database.Name), probeConnectionCount, writeProbeInterval)
			if err != nil {
				return stop, err
			}
			schedules.Go(func() { runProbes(probeCtx) })
		}
	}
	return stop, clock.Sleep(ctx, probeWarmUp)
}

var errDrift = errors.New("the traffic has a dependency that the plan lacks")

// repeatCommand repeats a command until it is done, as an operator would after a fault. Every attempt
// is recorded.
func (m *migration) repeatCommand(ctx context.Context, command api.Command) (err error) {
	for range maxAttemptCount {
		var result api.CommandResult
		if result, err = m.commands.RunCommand(ctx, command); err == nil {
			err = result.GetError()
		}
		slog.Info(describeCommand(command), "handoff_count", len(result.Handoffs), "error", fmt.Sprintf("%.600v", err))
		if strings.Contains(result.NextAction, "plan @cluster") {
			return errors.Join(errDrift, err)
		}
		if err == nil || clock.Sleep(ctx, 2*time.Second) != nil {
			break
		}
	}
	return err
}

func describeCommand(command api.Command) string {
	if command.Weight == nil {
		return string(command.Kind)
	}
	return fmt.Sprintf("%s@%d", command.Batch, *command.Weight)
}
