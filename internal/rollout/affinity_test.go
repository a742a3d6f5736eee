package rollout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

var testCorrection = domain.AffinityCorrection{
	AffinityRule: domain.AffinityRule{Service: "checkout", Operation: "GET /cart", Store: "orders"}, IsPinned: true, Reason: "measured",
}

// pinOperation stores testCorrection at the home site, as if it had been measured under basis.
func (c *modelCluster) pinOperation(basis State) {
	home := c.sites[north]
	home.state = home.machine.CorrectAffinity(home.state, basis, []domain.AffinityCorrection{testCorrection}, Observation{})
}

func TestNewPlanClearsCorrectionsAndRejectsThoseMeasuredUnderTheOldOne(t *testing.T) {
	c := startCluster(t, 1)
	basis := c.sites[north].state.Migration
	c.pinOperation(basis)
	require.NotEmpty(t, c.sites[north].state.Migration.Affinity)
	plan := *basis.Plan
	plan.Affinity = []domain.AffinityRule{{Service: "checkout", Store: "orders"}}
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: &plan})
	c.pinOperation(basis)
	require.Empty(t, c.sites[north].state.Migration.Affinity)
}

func TestMirrorsDecideWhetherAPinnedOperationIsUntestedOrFails(t *testing.T) {
	const warning = "these pinned operations have never succeeded at site ridge: checkout GET /cart"
	for name, test := range map[string]struct {
		mirror     api.OutcomeCount
		expected   api.CommandOutcome
		isUntested bool
	}{
		"no mirror":        {api.OutcomeCount{}, api.CommandIncomplete, true},
		"one that failed":  {api.OutcomeCount{RequestCount: 1, ErrorCount: 1}, api.CommandIncomplete, true},
		"good mirrors":     {api.OutcomeCount{RequestCount: 50}, api.CommandDone, false},
		"many that failed": {api.OutcomeCount{RequestCount: 50, ErrorCount: 20}, api.CommandAborted, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.pinOperation(c.sites[north].state.Migration)
			c.editObservation = func(observation *Observation) {
				// A proxy adds each mirror to its trial sample too.
				trial := api.TrialSample{TrialID: c.sites[north].trial.TrialID, CallsPerSecond: 1250, Source: api.CallSample{CallCount: 1000}}
				trial.Target = api.CallSample{CallCount: test.mirror.RequestCount, ErrorCount: test.mirror.ErrorCount}
				report := observation.Reports[north]
				report.Routing.Operations = []api.OperationTraffic{
					{Service: "checkout", Operation: "GET /cart", Source: api.OutcomeCount{RequestCount: 1000}, Mirror: test.mirror, Trial: trial},
				}
				observation.Reports[north] = report
			}
			result := c.requireOutcome(test.expected, buildAdvance("shop", 100))
			if test.expected == api.CommandIncomplete {
				result = c.requireOutcome(api.CommandDone, buildUnanalyzedAdvance(100))
			}
			require.Equal(t, test.isUntested, slices.Contains(result.Warnings, warning), result.Warnings)
			if test.expected == api.CommandAborted {
				require.Contains(t, result.Reason, "trial calls of checkout GET /cart: 20 errors in 50 calls")
			}
			require.Equal(t, []domain.AffinityCorrection{testCorrection}, c.sites[ridge].state.Migration.Affinity)
		})
	}
}
