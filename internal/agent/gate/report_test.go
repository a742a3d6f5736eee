package gate_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestReportsNameTheSessionsThatBlockOrAreClosed(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE USER hardened PASSWORD 'pw'; REVOKE ALL ON pg_settings, pg_locks, pg_prepared_statements FROM PUBLIC")
	movable := f.connectTo(f.getURL("hardened", "pw"), "SET work_mem = '7MB'")
	f.connect("SET application_name = seeded; SELECT setseed(0.5)")
	f.connect("SET application_name = open", "BEGIN")
	f.connect("SET application_name = locker; SELECT setseed(0.5), pg_advisory_lock(1)")
	f.connect("SET application_name = viewer; CREATE TEMP VIEW v AS SELECT")
	type effects = map[string]domain.SessionEffect
	listEffects := func(reports []domain.SessionReport) effects {
		actual := effects{}
		for _, report := range reports {
			require.Equal(t, f.server.User+" 127.0.0.1", report.User+" "+report.ClientAddress)
			require.Positive(t, report.Age)
			require.Contains(t, report.Reason, map[string]string{
				"seeded": "seeded random", "open": "idle in a transaction", "locker": "advisory locks", "viewer": "view",
			}[report.Application])
			actual[report.Application] = report.Effect
		}
		return actual
	}
	source, expected := f.getPrimary(), effects{"seeded": "will_close", "open": "blocks", "locker": "blocks", "viewer": "blocks"}
	require.Equal(t, expected, listEffects(source.InspectSessions(t.Context(), true)))

	source.BeginHandoff(true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*observationTime)
	defer cancel()
	replicator := source.NewSessionReplicator(func(context.Context, *api.SessionRequest) (*api.SessionResult, error) {
		return &api.SessionResult{}, nil
	})
	require.NoError(t, replicator.Synchronize(t.Context()))
	require.ErrorIs(t, replicator.AwaitUnblocked(ctx), gate.ErrBlocked)
	require.Error(t, f.drain(observationTime))
	source.Open(f.epoch)
	require.Equal(t, expected, listEffects(source.EndHandoff(false)))

	source.BeginHandoff(false)
	require.Error(t, f.drain(observationTime))
	source.TerminateTransactions()
	f.handOff()
	require.Equal(t, effects{"seeded": "closed", "open": "closed", "locker": "closed", "viewer": "closed"}, listEffects(source.EndHandoff(true)))
	require.Equal(t, "7MB", f.queryText(movable, "SHOW work_mem"))
}

func TestADryRunNamesASessionThatCouldNotLogInAgain(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	for user, change := range [...]string{"ALTER USER u0 NOLOGIN", "ALTER USER u1 RENAME TO renamed", "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC"} {
		f := startPostgresFixture(t, server)
		f.connectDirectly(fmt.Sprintf("CREATE USER u%d PASSWORD 'pw'", user))
		f.connectTo(f.getURL(fmt.Sprint("u", user), "pw"))
		require.Empty(t, f.getPrimary().InspectSessions(t.Context(), true))
		f.connectDirectly(change)
		require.Regexp(t, "will be closed: .* may no longer connect", f.getPrimary().InspectSessions(t.Context(), true), change)
	}
}
