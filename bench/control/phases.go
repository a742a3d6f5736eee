package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
	// settlingTime separates a disturbance from the next measurement.
	settlingTime            = 4 * time.Second
	statusCount             = 10
	simultaneousStatusCount = 100
	// registrationInterval separates the instance changes of the deployment phase.
	registrationInterval = 500 * time.Millisecond
)

type benchmark struct {
	options
	*cluster
	plan *domain.Plan
}

func runBenchmark(ctx context.Context, o options) error {
	directory, err := os.MkdirTemp("", "control-bench-")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, err := createCluster(ctx, o, directory)
	if err == nil {
		err = (&benchmark{options: o, cluster: c, plan: buildPlan(c.inv, o.batchCount)}).runPhases(ctx)
		for name := range c.processes {
			c.killProcess(name)
		}
	}
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, directory)
	}
	return os.RemoveAll(directory)
}

func (b *benchmark) runPhases(ctx context.Context) error {
	if err := b.measureStart(ctx); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	for _, phase := range []struct {
		name   string
		action func(context.Context) error
	}{
		{"steady", func(ctx context.Context) error { return clock.Sleep(ctx, b.steadyDuration) }},
		{"analysis", b.runAnalysis},
		{"deployment", b.runDeployment},
		{"cutovers", b.measureCutovers},
		{"status_calls", b.measureStatus},
		{"inventory", b.measureInventoryChanges},
	} {
		if b.phase == phase.name {
			return b.measurePhase(ctx, phase.name, phase.action)
		}
		if b.phase != "" {
			continue
		}
		if err := b.measurePhase(ctx, phase.name, phase.action); err != nil {
			return err
		}
	}
	if b.phase != "" {
		return fmt.Errorf("-phase is %q, which is not the name of a phase", b.phase)
	}
	return b.measureLeaderKills(ctx)
}

// runCommand returns an error unless command is done, and every proxy has acknowledged its routing.
func (b *benchmark) runCommand(ctx context.Context, command api.Command) (api.CommandResult, error) {
	result, err := b.operator.RunCommand(ctx, command, nil)
	if index := slices.IndexFunc(result.Warnings, func(warning string) bool { return strings.Contains(warning, "routing") }); index >= 0 {
		return result, errors.New(result.Warnings[index])
	}
	return result, errors.Join(err, result.GetError())
}

// setWeight moves the first batch to weight.
func (b *benchmark) setWeight(ctx context.Context, weight domain.Weight) (api.CommandResult, error) {
	if weight == 0 {
		return b.runCommand(ctx, api.Command{Kind: api.CommandRollback, Batch: b.plan.Batches[0].Name})
	}
	return b.runCommand(ctx, api.Command{Kind: api.CommandAdvance, Batch: b.plan.Batches[0].Name, Weight: &weight, SkipAnalysis: true})
}

// waitUntilHealthy waits for every control node and agent, and for a routing change to reach every proxy.
func (b *benchmark) waitUntilHealthy(ctx context.Context, plan *domain.Plan) error {
	checkHealth := func() error {
		status, err := b.operator.GetStatus(ctx)
		if err != nil {
			return err
		}
		if len(status.UnavailableControls) > 0 {
			return fmt.Errorf("control nodes %v are unavailable", status.UnavailableControls)
		}
		for _, resource := range status.Resources {
			if resource.HealthyReplicaCount < resource.ReplicaCount {
				return fmt.Errorf("%s is not healthy: %v", resource.Name, resource.Blockers)
			}
		}
		_, applyError := b.runCommand(ctx, api.Command{Kind: api.CommandApply, Plan: plan})
		_, advanceError := b.setWeight(ctx, 5)
		_, rollbackError := b.setWeight(ctx, 0)
		return errors.Join(applyError, advanceError, rollbackError)
	}
	for deadline := time.Now().Add(waitTimeout); ; {
		if err := checkHealth(); err == nil || time.Now().After(deadline) || clock.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// measureStart starts every node at once, and then replaces the plan.
func (b *benchmark) measureStart(ctx context.Context) error {
	startedAt := time.Now()
	if err := b.startAllNodes(); err != nil {
		return err
	}
	if err := b.waitUntilHealthy(ctx, buildPlan(b.inv, b.batchCount-1)); err != nil {
		return err
	}
	fmt.Printf("start: seconds=%.1f\n", time.Since(startedAt).Seconds())
	if err := clock.Sleep(ctx, settlingTime); err != nil {
		return err
	}
	startedAt = time.Now()
	if _, err := b.runCommand(ctx, api.Command{Kind: api.CommandApply, Plan: b.plan}); err != nil {
		return err
	}
	fmt.Printf("apply: ms=%d\n", time.Since(startedAt).Milliseconds())
	return clock.Sleep(ctx, settlingTime)
}

// runAnalysis keeps the first batch in the analysis of weight 5, whose soak outlasts the phase.
func (b *benchmark) runAnalysis(ctx context.Context) error {
	analysisContext, cancel := context.WithTimeout(ctx, b.steadyDuration)
	defer cancel()
	if _, err := b.runCommand(analysisContext, api.Command{Kind: api.CommandAdvance, Batch: b.plan.Batches[0].Name}); analysisContext.Err() == nil {
		return errors.Join(errors.New("the analysis ended before its soak time"), err)
	}
	_, err := b.setWeight(ctx, 0)
	return err
}

// runDeployment registers and deregisters instances, as a rolling deployment does.
func (b *benchmark) runDeployment(ctx context.Context) error {
	control, address := b.operator.ListAddresses(sites[0])[0], b.inv.Proxies[0].EgressAddress
	for index, deadline := 0, time.Now().Add(b.steadyDuration); time.Now().Before(deadline); index++ {
		procedure := rpc.RegisterInstance
		if index%2 == 1 {
			procedure = rpc.DeregisterInstance
		}
		registration := api.Registration{Service: b.inv.Services[index/2%b.serviceCount].Name, Site: sites[0], Address: address, TTLSeconds: 60}
		_, err := procedure.Call(ctx, b.operator.API(), control, &registration)
		if err := errors.Join(err, clock.Sleep(ctx, registrationInterval)); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) measureCutovers(ctx context.Context) error {
	durations := map[string][]time.Duration{}
	for range b.changeCount {
		for _, step := range []struct {
			name   string
			weight domain.Weight
		}{{"shift", 5}, {"shift", 20}, {"cutover", 100}, {"rollback", 0}} {
			result, err := b.setWeight(ctx, step.weight)
			if err != nil {
				return err
			}
			addDuration := func(name string, duration time.Duration) { durations[name] = append(durations[name], duration) }
			addDuration(step.name+"_routing", result.RoutingDuration)
			addDuration(step.name+"_ownership", result.OwnershipDuration)
			for _, handoff := range result.Handoffs {
				addDuration("held_store_calls", handoff.HoldDuration)
			}
		}
	}
	for _, name := range []string{"shift_routing", "cutover_routing", "rollback_routing", "rollback_ownership", "held_store_calls"} {
		printDurations(name, durations[name])
	}
	return nil
}

func (b *benchmark) measureStatus(ctx context.Context) error {
	var durations []time.Duration
	for range statusCount {
		startedAt := time.Now()
		if _, err := b.operator.GetStatus(ctx); err != nil {
			return err
		}
		durations = append(durations, time.Since(startedAt))
	}
	printDurations("status", durations)
	for range 3 {
		b.measureSimultaneousStatus(ctx)
	}
	return nil
}

// measureSimultaneousStatus includes the decoding of every answer in this one process.
func (b *benchmark) measureSimultaneousStatus(ctx context.Context) {
	durations, startedAt := make([]time.Duration, simultaneousStatusCount), time.Now()
	var calls errgroup.Group
	for index := range durations {
		calls.Go(func() error {
			status, err := b.operator.GetStatus(ctx)
			durations[index] = time.Since(startedAt)
			if err == nil && slices.ContainsFunc(status.Resources, func(resource api.ResourceStatus) bool { return len(resource.UnreachableAgents) > 0 }) {
				return errors.New("a status reports running agents as unreachable")
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		fmt.Printf("%d simultaneous status calls: %v\n", len(durations), err)
	}
	printDurations(fmt.Sprint(len(durations), " simultaneous status calls"), durations)
}

// measureLeaderKills times a rollback that is ordered at the instant at which the leader is killed.
func (b *benchmark) measureLeaderKills(ctx context.Context) error {
	var durations []time.Duration
	for range b.killCount {
		_, advanceError := b.setWeight(ctx, 5)
		leader, err := b.findLeader(ctx)
		if err := errors.Join(advanceError, err); err != nil {
			return err
		}
		killedAt := time.Now()
		b.killProcess(leader)
		if _, err := b.setWeight(ctx, 0); err != nil {
			return fmt.Errorf("the rollback after the kill of %s, %s later: %w", leader, time.Since(killedAt), err)
		}
		durations = append(durations, time.Since(killedAt))
		if err := errors.Join(b.startNodes(leader), b.waitUntilHealthy(ctx, b.plan)); err != nil {
			return err
		}
	}
	printDurations("kill_to_rollback", durations)
	return nil
}
