package redis

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestASealedPrimaryIsNotResumed(t *testing.T) {
	t.Parallel()
	server := testserver.StartRedis(t)
	e := createEngine(t, true, inventory.Replica{Address: server.Address, DataDirectory: server.Directory})
	id, _, err := e.findServer(t.Context())
	require.NoError(t, err)
	require.NoError(t, e.ResumePrimary(t.Context(), id))
	_, err = e.Seal(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, e.ResumePrimary(ctx, id))
}

func TestANewServerProcessClearsTheScriptCache(t *testing.T) {
	t.Parallel()
	e := createObservedEngine(t, true, inventory.Replica{Address: testserver.StartRedis(t).Host + ":20002", DataDirectory: t.TempDir()}, func() {})
	e.Driver.Scripts.AddScript("return 1")
	restartServer(t, e)
	require.Empty(t, e.Driver.Scripts.ListScripts())
}
