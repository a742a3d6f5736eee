package fault_test

import (
	"fmt"
	"testing"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	maxRandomScenarioCount   = 10_000
	shortRandomScenarioCount = 3
	roundCount               = 3
	maxFaultsPerRound        = 3
	maxStepDelay             = 600 * time.Millisecond
	maxRandomFaultDuration   = 4 * time.Second
)

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	var scenarios []scenario
	for number := 1; number <= maxRandomScenarioCount; number++ {
		scenarios = append(scenarios,
			buildRandomScenario(fmt.Sprintf("random/%d", number), number <= shortRandomScenarioCount, 0),
			buildRandomScenario(fmt.Sprintf("random/long_faults/%d", number), number == 1, ownership.SuspicionTimeout))
	}
	runScenarios(t, *durationLimit, scenarios)
}

func buildRandomScenario(name string, isShort bool, minFaultDuration time.Duration) scenario {
	return scenario{name: name, isShort: isShort, run: func(e *experiment) {
		for range roundCount {
			e.runRandomRound()
			e.keepLoad(minFaultDuration)
			e.waitForRecovery()
		}
	}}
}

// runRandomRound injects overlapping faults, with an operator's command at a random point among them.
func (e *experiment) runRandomRound() {
	var steps []func()
	for _, f := range e.drawFaults() {
		steps = append(steps, func() { e.injectFault(f) })
	}
	command := buildBatchCommand(getOtherSite(e.WaitForPrimary(e.t, database).Site))
	if resource := resourceNames[e.random.IntN(len(resourceNames))]; e.random.IntN(4) == 0 {
		command = api.Command{Kind: api.CommandHandoff, Resource: resource, Site: getOtherSite(e.WaitForPrimary(e.t, resource).Site)}
	}
	steps = append(steps, func() { e.startCommand(command) })
	for _, index := range e.random.Perm(len(steps)) {
		steps[index]()
		e.keepLoad(time.Duration(e.random.Int64N(int64(maxStepDelay))))
	}
	e.keepLoad(time.Duration(e.random.Int64N(int64(maxRandomFaultDuration))))
}

// drawFaults stays within the fault model: one fault of each group at a site.
func (e *experiment) drawFaults() (faults []fault) {
	kinds, usedGroups := listFaultKinds(), map[string]bool{}
	var hasDataFault, hasStoreLoss bool
	for count := 1 + e.random.IntN(maxFaultsPerRound); len(faults) < count; {
		kind, site := kinds[e.random.IntN(len(kinds))], []domain.Site{lab.North, lab.Ridge}[e.random.IntN(2)]
		group := kind.group
		if group != groupLink && group != groupOperator {
			group += string(site)
		}
		if !usedGroups[group] {
			usedGroups[group] = true
			faults = append(faults, kind.build(e, site))
			hasDataFault, hasStoreLoss = hasDataFault || kind.group == groupData, hasStoreLoss || faults[len(faults)-1].ExemptsStall && kind.group == groupControl
		}
	}
	for index := range faults {
		// A failover needs its site's store, so this loss of a majority stalls writes at any moment.
		if f := &faults[index]; hasDataFault && hasStoreLoss && f.ExemptsStall && f.ExemptsRouting {
			f.KeepsCaches = false
		}
	}
	return faults
}
