package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/internal/transport/snapshot"
)

type idleRouter struct{ Router }

func (idleRouter) Update(api.Snapshot) {}

func TestRefusalEndsAtItsDeadlineWithoutAnotherSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &follower{table: routing.NewTable(&inventory.Inventory{}, "north"), httpProxy: idleRouter{}}
		for version, duration := range []time.Duration{time.Minute, time.Hour} {
			next := api.Snapshot{RoutingVersion: uint64(1 + version), IsRefusing: true, RefusalDeadline: time.Now().Add(duration)}
			f.applySnapshot(snapshot.Merge(f.applied, snapshot.Diff(f.applied, next)))
		}
		time.Sleep(time.Hour - time.Second)
		require.True(t, f.table.Refusal.IsActive())
		time.Sleep(2 * time.Second)
		require.False(t, f.table.Refusal.IsActive())
		f.applySnapshot(f.applied)
		require.False(t, f.table.Refusal.IsActive(), "after a restart from the saved snapshot")
	})
}
