package rollout

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// maxStoreWriteSize is the site store's limit on one write.
const maxStoreWriteSize = 10 << 20

func measureJSON(t *testing.T, value any) int {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return len(encoded)
}

func TestLargestStateFitsOneWriteAndItsDeltaOmitsThePlanAndOldEvents(t *testing.T) {
	c := startCluster(t, 1)
	plan := buildPlan()
	for index := range maxPlanSize/100 - 10 {
		plan.Batches[1].Members = append(plan.Batches[1].Members, fmt.Sprintf("%097d", index))
	}
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	change := c.sites[north].machine.beginChange(c.sites[north].state, c.observeSite(north))
	for index := range maxAuditLogLength {
		operation := change.createOperation(api.Command{ID: fmt.Sprintf("%026d", index), Kind: api.CommandRollback, Batch: "shop", Weight: new(domain.Weight(0))})
		change.finishOperation(operation, api.CommandDone, "done")
	}
	for range maxAuditLogLength {
		change.applyHandoffResult(&change.state.Operations[0], &Transfer{Resource: "orders"}, ridge, ownership.HandoffResult{
			Outcome: ownership.OutcomeAborted, Reason: strings.Repeat("x", 10*maxReasonLength),
			Phases: slices.Repeat([]ownership.PhaseDuration{{Phase: "confirm", Duration: time.Second}}, 10*maxLoggedPhases),
		})
	}
	previous := change.finishChange()
	next, err := c.sites[north].machine.Submit(previous, api.Command{ID: "last", Kind: api.CommandRollback, Batch: "shop"}, c.observeSite(north))
	require.NoError(t, err)

	delta := DiffState(previous.Migration, next.Migration)
	t.Logf("state: %d bytes; delta: %d bytes", measureJSON(t, next), measureJSON(t, delta))
	require.Less(t, measureJSON(t, next), maxStoreWriteSize)
	require.Nil(t, delta.Plan)
	require.Len(t, delta.AuditLog, 1)
	require.Equal(t, next.Migration, MergeState(previous.Migration, delta))
}
