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
	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/generated"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/fault/history"
)

const (
	historySuffix = ".history"
	planFile      = "plan.json"
	// Each site probes every database throughout the migration.
	probeConnectionCount = 2
	probeWarmUp          = 500 * time.Millisecond
	// maxAttemptCount limits the repetitions of a command that a fault or a thin sample has stopped.
	maxAttemptCount     = 15
	defaultRecorderRate = 60
	maxLoggedOutputSize = 600
	// maxAdoptionConcurrency is the highest --concurrency that the commands accept.
	maxAdoptionConcurrency = 64
)

// migration is the operator's script.
type migration struct {
	*deployment
	options
	// commands records the commands, and checks the epochs of a few resources with clients of its own.
	commands *history.Recorder
	probes   *recorder
	// stallWindowEnd is backlogTime after the end of the last command that could move a database.
	stallWindowEnd time.Time
}

// runMigration adopts the estate, plans from the cluster's traces, moves every batch, rolls the checkout's batch back and
// moves it again, and moves the migration state. Repeating it continues with the first batch that has not moved.
func runMigration(ctx context.Context, d *deployment, o options) (err error) {
	m := &migration{deployment: d, options: o}
	if err := m.adoptEstate(ctx); err != nil {
		return err
	}
	if m.probes, err = startRecorder(o.outputDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.probes.Close()) }()
	if m.commands, err = history.StartRecording(ctx, m.buildRecorderConfig()); err != nil {
		return err
	}
	stopSampling := m.startSeedingSamples(ctx)
	scriptError := errors.Join(m.runProbedScript(ctx), stopSampling())
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fleet.StopTimeout)
	defer cancel()
	recorded, err := m.commands.Finish(ctx)
	return errors.Join(scriptError, err, recorded.WriteFile(filepath.Join(o.outputDirectory, recorded.ID+historySuffix)))
}

func (m *migration) runSiteshift(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, m.executable, arguments...)
	command.Env = append(os.Environ(), "SITESHIFT_CONFIG="+filepath.Join(m.directory, fleet.ClientFile))
	startedAt := time.Now()
	output, err := command.CombinedOutput()
	line := "siteshift " + strings.Join(arguments, " ")
	slog.Info(line, "duration", time.Since(startedAt), "error", err, "output_tail", output[max(0, len(output)-maxLoggedOutputSize):])
	if err != nil {
		return fmt.Errorf("%s: %w: %s", line, err, output)
	}
	return nil
}

// adoptEstate repeats the first two commands until all hosts have started. The others must succeed at once.
func (m *migration) adoptEstate(ctx context.Context) error {
	if m.skipsAdoption {
		return nil
	}
	concurrency := fmt.Sprint("--concurrency=", min(len(m.listHosts(lab.North, fleet.RoleAgent)), maxAdoptionConcurrency))
	for _, arguments := range [][]string{{"inventory", "apply", filepath.Join(m.directory, fleet.InventoryFile)}, {"adopt", "--all", "--dry-run", concurrency}} {
		if err := waitUntil(ctx, func() error { return m.runSiteshift(ctx, arguments...) }); err != nil {
			return err
		}
	}
	if err := m.runSiteshift(ctx, "adopt", "--all", concurrency); err != nil {
		return err
	}
	return m.runSiteshift(ctx, "onboard", "--all", concurrency)
}

// waitForSeeding returns once each resource of names has six healthy replicas, less maxUnhealthyCount. Later batches may still be seeding.
func (m *migration) waitForSeeding(ctx context.Context, names []string) error {
	return waitUntil(ctx, func() error {
		status, err := m.commands.GetControls().GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, resource := range status.Resources {
			if slices.Contains(names, resource.Name) && (resource.HealthyReplicaCount < 2*replicaCount-m.maxUnhealthyCount || resource.Primary == "") {
				return fmt.Errorf("%s has %d healthy replicas, expected %d: %v",
					resource.Name, resource.HealthyReplicaCount, 2*replicaCount-m.maxUnhealthyCount, resource.Blockers)
			}
		}
		return nil
	})
}

// buildRecorderConfig selects the checkout's database, the busiest one and a cache.
func (m *migration) buildRecorderConfig() history.Config {
	config := history.Config{ClientConfigPath: filepath.Join(m.directory, fleet.ClientFile), Rate: m.recorderRate, Seed: m.Seed}
	busiest := slices.MaxFunc(m.workload.Databases, compareWriteShares)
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
			err = m.moveBatch(ctx, status.Batches[index])
			if errors.Is(err, errDrift) {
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
		inventoryPath := filepath.Join(m.directory, fleet.InventoryFile)
		if err := m.runSiteshift(ctx, "plan", "@cluster", "--inventory", inventoryPath, "--rtt", m.roundTripTime.String(), "--output", path); err != nil {
			return err
		}
		return m.runSiteshift(ctx, "apply", path)
	})
}

func (m *migration) moveBatch(ctx context.Context, batch api.BatchStatus) error {
	weights := []domain.Weight{5, 20, 100}
	if slices.Contains(batch.Resources, generated.CheckoutDatabase) {
		weights = append(weights, slices.Repeat([]domain.Weight{0, 5, 20, 100}, m.rollbackCount)...)
	}
	skipsAnalysis := m.skipsAnalysis
	for _, weight := range weights[slices.IndexFunc(weights, func(weight domain.Weight) bool { return weight >= batch.Weight }):] {
		skipsAnalysis = skipsAnalysis || weight == 0 && m.analyzesOnce
		if err := m.changeWeight(ctx, batch, weight, skipsAnalysis); err != nil {
			return err
		}
	}
	return nil
}

// changeWeight keeps the new state for stateDuration.
func (m *migration) changeWeight(ctx context.Context, batch api.BatchStatus, weight domain.Weight, skipsAnalysis bool) error {
	command := api.Command{Kind: api.CommandAdvance, Batch: batch.Name, Weight: &weight, SkipAnalysis: skipsAnalysis}
	if weight == 0 {
		command.Kind = api.CommandRollback
	} else if err := m.waitForSeeding(ctx, batch.Resources); err != nil {
		return err
	}
	if weight == 0 || weight == 100 {
		// The stall windows of two cutovers do not overlap.
		if err := clock.Sleep(ctx, time.Until(m.stallWindowEnd)); err != nil {
			return err
		}
	}
	err := m.repeatCommand(ctx, command)
	if weight == 0 || weight == 100 {
		m.stallWindowEnd = time.Now().Add(backlogTime)
	}
	if err != nil {
		return err
	}
	duration := m.stateDuration
	if weight == 0 && m.CheckoutShare > 0 {
		// The report needs a checkout that the source site serves before the next command.
		const expectedCheckoutCount = 16
		duration = max(duration, time.Duration(expectedCheckoutCount/(m.RequestRate*m.CheckoutShare)*float64(time.Second)))
	}
	return clock.Sleep(ctx, duration)
}

// runProbedScript writes to every database at a constant rate, from before the first command until the last stall window has ended.
func (m *migration) runProbedScript(ctx context.Context) error {
	var schedules sync.WaitGroup
	defer schedules.Wait()
	ctx, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	for index, database := range m.workload.Databases {
		for _, site := range sites {
			url := m.formatResourceURL(m.getProbeHost(site, database.Name), database.Name)
			runProbes, err := m.probes.startWriteProbes(ctx, index, url, probeConnectionCount, m.WriteProbeInterval)
			if err != nil {
				return err
			}
			schedules.Go(func() { runProbes(ctx) })
		}
	}
	if err := clock.Sleep(ctx, probeWarmUp); err != nil {
		return err
	}
	err := m.runScript(ctx)
	return cmp.Or(err, clock.Sleep(ctx, time.Until(m.stallWindowEnd)))
}

var errDrift = errors.New("the traffic has a dependency that the plan lacks")

// repeatCommand repeats a command until it is done, as an operator would after a fault. Every attempt
// is recorded.
func (m *migration) repeatCommand(ctx context.Context, command api.Command) (err error) {
	for range maxAttemptCount {
		var result api.CommandResult
		result, err = m.commands.RunCommand(ctx, command)
		if err == nil {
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
