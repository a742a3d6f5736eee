package handoffcheck

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
)

// startHostRecheck watches a replica whose host is the primary's after editHost.
func startHostRecheck(t *testing.T, c *Checker, editHost func(*preflight.Host)) *Recheck {
	source, err := c.inspectHost(t.Context())
	require.NoError(t, err)
	replica := source
	replica.Files = slices.Clone(source.Files)
	editHost(&replica)
	recheck, err := c.StartRecheck(t.Context())
	require.NoError(t, err)
	t.Cleanup(recheck.Close)
	recheck.WatchHost("ridge-agent-1", source, replica)
	return recheck
}

func removeCitext(host *preflight.Host) {
	host.Files = slices.DeleteFunc(host.Files, func(name string) bool { return name == "citext.control" })
}

func TestTheRecheckBlocksOnTheFirstUseOfWhatTheTargetLacks(t *testing.T) {
	c, execute := startRecheckedServer(t, "autovacuum=off")
	same, lacking := startHostRecheck(t, c, func(*preflight.Host) {}), startHostRecheck(t, c, removeCitext)
	otherICU := startHostRecheck(t, c, func(host *preflight.Host) { host.ICUVersion = "libicui18n.so.1" })
	require.Empty(t, same.hosts.differingHosts, "equal hosts must cost no query")

	execute("SELECT pg_current_xact_id()", "SELECT pg_switch_wal()")
	require.NoError(t, lacking.FindBlocker(t.Context(), StageOpen))
	require.Empty(t, lacking.hosts.changedDatabaseOIDs, "a commit without DDL must cost no login")
	execute("SET synchronous_commit = local", "CREATE EXTENSION hstore")
	require.NoError(t, lacking.FindBlocker(t.Context(), StageDrained))
	execute("CREATE EXTENSION citext")
	require.ErrorContains(t, lacking.FindBlocker(t.Context(), StageDrained), "ridge-agent-1 lacks citext.control")
	require.NoError(t, otherICU.FindBlocker(t.Context(), StageDrained))
	execute(`CREATE TABLE public.names (name text COLLATE "und-x-icu")`)
	require.ErrorContains(t, otherICU.FindBlocker(t.Context(), StageDrained), "icu_version")
	require.NoError(t, same.FindBlocker(t.Context(), StageDrained))

	c.Resource.WaivedFindings = []string{"file:citext.control"}
	require.NoError(t, lacking.FindBlocker(t.Context(), StageDrained))
}

func TestTheRecheckFindsAnExtensionInAnyKindOfCommit(t *testing.T) {
	c, execute := startRecheckedServer(t, "max_prepared_transactions=1", "wal_keep_size=0", "autovacuum=off")
	const create = "CREATE EXTENSION citext"
	for name, statements := range map[string][]string{
		"prepared":    {"BEGIN", create, "PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'"},
		"replicated":  {"SELECT pg_replication_origin_create('a')", "SELECT pg_replication_origin_session_setup('a')", create, "SELECT pg_replication_origin_session_reset()"},
		"removed WAL": {create, "SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()", "CHECKPOINT"},
	} {
		recheck := startHostRecheck(t, c, removeCitext)
		execute(statements...)
		require.ErrorContains(t, recheck.FindBlocker(t.Context(), StageDrained), "lacks citext.control", name)
		require.Equal(t, name == "removed WAL", len(recheck.hosts.changedDatabaseOIDs) == 0, name)
		execute("DROP EXTENSION citext")
	}
}

// The drain does not hold a direct client or a background worker. The primary stands in for the target here.
func TestAnExtensionThatADirectClientFirstUsesJustBeforeTheSealBlocks(t *testing.T) {
	c, execute := startRecheckedServer(t, "autovacuum=off")
	recheck, readCount := startHostRecheck(t, c, removeCitext), 0
	runHold := func(statement string) error {
		require.NoError(t, errors.Join(recheck.FindBlocker(t.Context(), StageOpen), recheck.FindBlocker(t.Context(), StageDrained)))
		var sealedLSN domain.LSN
		require.NoError(t, execute("SET synchronous_commit = local", statement).QueryRow(t.Context(), "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8").Scan(&sealedLSN))
		return recheck.FindSealedHostBlocker(t.Context(), sealedLSN, func(ctx context.Context, databaseOIDs []uint32) (*preflight.Usage, error) {
			readCount++
			return c.ReadHostUsage(ctx, databaseOIDs)
		})
	}
	require.NoError(t, runHold("CREATE TABLE public.orders (id int)"))
	require.NoError(t, runHold("INSERT INTO public.orders VALUES (1)"))
	require.Equal(t, 1, readCount, "a hold without DDL must cost no call")
	require.ErrorContains(t, runHold("CREATE EXTENSION citext"), "ridge-agent-1 lacks citext.control")
}
