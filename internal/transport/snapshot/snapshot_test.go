package snapshot_test

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/internal/transport/snapshot"
	"siteshift.example/siteshift/test/loopback"
)

// drawSuccessor draws a snapshot that a control node could publish after previous.
func drawSuccessor(t *rapid.T, previous api.Snapshot) api.Snapshot {
	names := rapid.SampledFrom([]string{"a", "b", "c"})
	next := previous
	if rapid.Bool().Draw(t, "changes_routing") {
		next.RoutingVersion++
		next.Plan = &domain.Plan{Batches: []domain.Batch{{Name: names.Draw(t, "batch")}}}
		next.Weights = rapid.MapOf(names, rapid.SampledFrom([]domain.Weight{0, 5, 100})).Draw(t, "weights")
	}
	next.Routes, next.Records = map[string]domain.Route{}, map[string]ownership.Record{}
	maps.Copy(next.Routes, previous.Routes)
	maps.Copy(next.Records, previous.Records)
	for name, epoch := range rapid.MapOf(names, rapid.Uint64Max(2)).Draw(t, "epochs") {
		next.Routes[name] = domain.Route{Epoch: domain.Epoch(epoch)}
		next.Records[name] = ownership.Record{Version: epoch}
	}
	return next
}

func encodeSnapshot(t require.TestingT, value api.Snapshot) string {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

func TestMergeOfEncodedDiffRestoresNextSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		previous := drawSuccessor(t, api.Snapshot{})
		next := drawSuccessor(t, previous)
		encodedPrevious := encodeSnapshot(t, previous)

		var delta api.Snapshot
		require.NoError(t, json.Unmarshal([]byte(encodeSnapshot(t, snapshot.Diff(previous, next))), &delta))
		require.Equal(t, encodeSnapshot(t, next), encodeSnapshot(t, snapshot.Merge(previous, delta)))
		require.Equal(t, encodedPrevious, encodeSnapshot(t, previous), "Merge modified its base")
		require.True(t, snapshot.IsEmpty(snapshot.Diff(next, next)))
	})
}

func TestDiffCarriesOnlyChangedEntries(t *testing.T) {
	plan := &domain.Plan{Batches: []domain.Batch{{Name: "a"}, {Name: "b"}}}
	previous := api.Snapshot{RoutingVersion: 1, Plan: plan, Weights: map[string]domain.Weight{"a": 5, "b": 5}}
	next := api.Snapshot{RoutingVersion: 2, Plan: plan, Weights: map[string]domain.Weight{"a": 0, "b": 5}}
	require.Equal(t, api.Snapshot{RoutingVersion: 2, Weights: map[string]domain.Weight{"a": 0}}, snapshot.Diff(previous, next))
}

func TestWatchMergesDeltasAndLeavesSilentControlNode(t *testing.T) {
	var streamCount atomic.Int32
	mux := http.NewServeMux()
	rpc.WatchSnapshot.Register(mux, func(ctx context.Context, _ *api.WatchSnapshotRequest, send func(*api.Snapshot) error) error {
		messages := []api.Snapshot{{RoutingVersion: 3}}
		if streamCount.Add(1) == 1 {
			messages = []api.Snapshot{{RoutingVersion: 1, Routes: map[string]domain.Route{"db": {Epoch: 2}}}, {}, {RoutingVersion: 2}}
		}
		for _, message := range messages {
			if err := send(&message); err != nil {
				return err
			}
		}
		<-ctx.Done()
		return nil
	})
	var addresses []string
	for range 2 {
		listener, err := loopback.Listen()
		require.NoError(t, err)
		var server sync.WaitGroup
		server.Go(func() {
			assert.NoError(t, rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, "control", "north"), mux))
		})
		t.Cleanup(server.Wait)
		addresses = append(addresses, listener.Addr().String())
	}
	client := rpc.NewClient(identitytest.NewNode(identity.RoleProxy, "proxy-1", "north"))
	defer client.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var received []api.Snapshot
	var senders []string
	snapshot.WatchWithAddress(ctx, client, addresses, "proxy-1", api.Snapshot{}, func(address string, current api.Snapshot) {
		received, senders = append(received, current), append(senders, address)
		if current.RoutingVersion == 3 {
			cancel()
		}
	})
	routes := map[string]domain.Route{"db": {Epoch: 2}}
	require.Equal(t, []api.Snapshot{{RoutingVersion: 1, Routes: routes}, {RoutingVersion: 2, Routes: routes}, {RoutingVersion: 3}}, received)
	require.NotEqual(t, senders[0], senders[2])
}
