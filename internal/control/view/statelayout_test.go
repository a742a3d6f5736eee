package view

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/rollout"
)

// buildState returns a state with count members, operations and events, numbered from first.
func buildState(first, count int, text string) rollout.SiteState {
	state := rollout.SiteState{FormatVersion: rollout.FormatVersion}
	migration, batch := &state.Migration, domain.Batch{Name: text}
	for number := first; number < first+count; number++ {
		batch.Members = append(batch.Members, fmt.Sprint("service-", number-first))
		migration.Plan = &domain.Plan{Batches: []domain.Batch{batch}}
		migration.Operations = append(migration.Operations, rollout.Operation{Command: api.Command{ID: fmt.Sprint(number), Batch: text}})
		migration.AuditLog = append(migration.AuditLog, api.Event{Sequence: uint64(number), Message: text})
	}
	return state
}

// storeState passes the writes of state to stored, as the store's watch does.
func storeState(t require.TestingT, stored StateParts, state rollout.SiteState) (_ StateParts, byteCount int) {
	next := SplitState(state)
	writes, err := stored.ListWrites(next)
	require.NoError(t, err)
	var entries []*mvccpb.KeyValue
	for _, write := range writes {
		entries, byteCount = append(entries, &mvccpb.KeyValue{Key: write.KeyBytes(), Value: write.ValueBytes()}), byteCount+len(write.ValueBytes())
	}
	stored, err = stored.applyEntries(entries)
	require.NoError(t, err)
	joined, err := stored.joinState()
	require.NoError(t, err)
	require.Equal(t, state, joined)
	require.Equal(t, partitionedLayout, stored[StateKey].(*stateRoot).FormatVersion)
	require.Len(t, stored, len(next), "keys of earlier states remain")
	return stored, byteCount
}

// storeInSingleKey returns the parts of a store that holds state in layout 1.
func storeInSingleKey(t require.TestingT, state rollout.SiteState) StateParts {
	encoded, err := json.Marshal(state)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `{"format_version":1,`)
	stored, err := StateParts{}.applyEntries([]*mvccpb.KeyValue{{Key: []byte(StateKey), Value: encoded}})
	require.NoError(t, err)
	joined, err := stored.joinState()
	require.NoError(t, err)
	require.Equal(t, state, joined)
	return stored
}

func TestAnySequenceOfStatesReadsBack(t *testing.T) {
	states := rapid.Custom(func(t *rapid.T) rollout.SiteState {
		return buildState(rapid.IntRange(1, 12).Draw(t, "first"), rapid.IntRange(0, 12).Draw(t, "count"), rapid.SampledFrom([]string{"a", "b"}).Draw(t, "text"))
	})
	rapid.Check(t, func(t *rapid.T) {
		var stored StateParts
		if rapid.Bool().Draw(t, "startsInSingleKeyLayout") {
			stored = storeInSingleKey(t, states.Draw(t, "initial"))
		}
		for _, state := range rapid.SliceOf(states).Draw(t, "states") {
			stored, _ = storeState(t, stored, state)
		}
	})
}

func TestChangeDoesNotRewriteThePlanOrTheHistory(t *testing.T) {
	stored, fullSize := storeState(t, nil, buildState(1, 500, "batch"))
	_, changeSize := storeState(t, stored, buildState(2, 500, "batch"))
	require.Less(t, changeSize, fullSize/20)
}

func TestNewerLayoutIsRefused(t *testing.T) {
	_, err := StateParts{StateKey: &stateRoot{SiteState: rollout.SiteState{FormatVersion: partitionedLayout + 1}}}.joinState()
	require.ErrorContains(t, err, "format_version 3")
}
