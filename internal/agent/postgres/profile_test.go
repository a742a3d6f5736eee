package postgres

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/preflight"
)

func TestUsageDoesNotDependOnTheServersSyntaxSettings(t *testing.T) {
	server := testserver.StartPostgres(t, "standard_conforming_strings=off", "quote_all_identifiers=on", "shared_preload_libraries=pg_stat_statements")
	e, err := New(engine.Config{
		Resource: inventory.Resource{Name: "r", AdminUser: server.User}, Replica: inventory.Replica{Address: server.Address, DataDirectory: server.GetDataDirectory()},
		Process: engine.NewProcess(server.GetDataDirectory(), os.DevNull, func() {}), Downstreams: &engine.Downstreams{}, Agent: inventory.Agent{SocketDirectory: server.Directory},
	})
	require.NoError(t, err)
	defer e.pool.Close()
	_, err = e.findServer()
	require.NoError(t, err)
	_, err = e.pool.Exec(t.Context(), "CREATE EXTENSION hstore SCHEMA public; CREATE UNLOGGED TABLE public.scratch ()")
	require.NoError(t, err)
	var usage preflight.Usage
	require.NoError(t, e.readUsage(t.Context(), &usage))
	require.Subset(t, usage.Files, []string{"pg_stat_statements.so", "hstore.so"})
	require.Equal(t, []string{"postgres.public.scratch"}, usage.UnloggedRelations)
}
