package handoffcheck

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/archive"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/unlogged"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// startRecheckedServer returns a checker of a running primary, and a function that runs SQL in one session of it.
func startRecheckedServer(t testing.TB, settings ...string) (*Checker, func(statements ...string) *pgx.Conn) {
	server, err := instance.New(instancetest.NewConfig(t, testserver.StartPostgres(t, settings...)))
	require.NoError(t, err)
	server.Resource.WaivedFindings = []string{"unlogged_relation:postgres.s.waived"}
	c := &Checker{
		Instance: server,
		Archive:  &archive.Tracker{WALDirectory: server.WALDirectory, OpenLog: server.OpenLog, QueryRow: server.Pool.QueryRow},
		Unlogged: &unlogged.Server{ConnectDatabase: server.ConnectDatabase, ListWaivers: server.ListWaivers},
	}
	return c, instancetest.OpenSession(t, server)
}

func TestTheRecheckBlocksExactlyOnWhatAPromotionWouldLose(t *testing.T) {
	c, execute := startRecheckedServer(t, "allow_in_place_tablespaces=on", "wal_level=logical")
	const createSlot = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')"
	const table = "CREATE UNLOGGED TABLE s.t (id serial PRIMARY KEY, body text)"
	for name, test := range map[string]struct {
		before   string
		during   []string
		expected string
	}{
		"empty table":          {before: table},
		"deleted rows":         {table, []string{"INSERT INTO s.t VALUES (1)", "DELETE FROM s.t"}, ""},
		"new empty table":      {"", []string{"CREATE UNLOGGED TABLE s.t (id int PRIMARY KEY)"}, ""},
		"dropped table":        {"", []string{table, "INSERT INTO s.t VALUES (1)", "DROP TABLE s.t"}, ""},
		"waived table":         {"", []string{"CREATE UNLOGGED TABLE s.waived AS SELECT 1"}, ""},
		"filled table":         {table, []string{"INSERT INTO s.t VALUES (1)"}, "unlogged_relation:postgres.s.t:"},
		"new table":            {"", []string{"CREATE UNLOGGED TABLE s.t AS SELECT 1"}, "unlogged_relation:postgres.s.t:"},
		"quoted name":          {"", []string{`CREATE UNLOGGED TABLE s."a"";b" AS SELECT 1`}, `unlogged_relation:postgres.s.a";b:`},
		"open transaction":     {"BEGIN; CREATE UNLOGGED TABLE s.t AS SELECT 1", []string{"COMMIT"}, "unlogged_relation:postgres.s.t:"},
		"table made unlogged":  {"CREATE TABLE s.t AS SELECT 1", []string{"ALTER TABLE s.t SET UNLOGGED"}, "unlogged_relation:postgres.s.t:"},
		"truncated and filled": {table, []string{"TRUNCATE s.t", "INSERT INTO s.t VALUES (1)"}, "unlogged_relation:postgres.s.t:"},
		"new tablespace":       {"", []string{"CREATE TABLESPACE x LOCATION ''", "CREATE UNLOGGED TABLE s.t TABLESPACE x AS SELECT 1"}, "postgres.s.t:"},
		"advanced sequence":    {table, []string{"SELECT nextval('s.t_id_seq')"}, "unlogged_relation:postgres.s.t_id_seq:"},
		"set sequence":         {table, []string{"SELECT setval('s.t_id_seq', 9, false)"}, "unlogged_relation:postgres.s.t_id_seq:"},
		"new sequence":         {"", []string{table}, "postgres.s.t_id_seq was created"},
		"new slot":             {"", []string{"SELECT pg_create_physical_replication_slot('cdc')"}, "replication_slot:cdc"},
		"recreated slot":       {createSlot, []string{"SELECT pg_drop_replication_slot('feed')", createSlot}, "replication_slot:feed"},
		"changed setting":      {"", []string{"ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'"}, "ALTER SYSTEM"},
	} {
		execute("CREATE SCHEMA s", test.before)
		recheck, err := c.StartRecheck(t.Context())
		require.NoError(t, err, name)
		require.NoError(t, recheck.FindBlocker(t.Context(), StageOpen), name)
		execute(test.during...)
		for _, stage := range []CheckStage{StageDrained, StageSealed} {
			if err := recheck.FindBlocker(t.Context(), stage); test.expected == "" {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, test.expected, name)
			}
		}
		recheck.Close()
		execute("DROP SCHEMA s CASCADE")
	}
}

func TestADirectClientCannotFillAnUnloggedTableUnseenAfterTheDrain(t *testing.T) {
	c, execute := startRecheckedServer(t)
	connection := execute("CREATE UNLOGGED TABLE public.deleted AS SELECT 1", "DELETE FROM public.deleted", "SET lock_timeout = '100ms'")
	for _, hasNotifications := range []bool{true, false} {
		recheck, err := c.StartRecheck(t.Context())
		require.NoError(t, err)
		if !hasNotifications {
			recheck.unlogged.index.Close()
		}
		require.NoError(t, recheck.FindBlocker(t.Context(), StageDrained))
		_, err = connection.Exec(t.Context(), "INSERT INTO public.deleted VALUES (1)")
		require.ErrorContains(t, err, "lock timeout")
		execute("CREATE UNLOGGED TABLE public.late AS SELECT 1")
		require.ErrorContains(t, recheck.FindBlocker(t.Context(), StageSealed), "unlogged_relation:base/")
		recheck.Close()
		execute("DROP TABLE public.late")
	}
	execute("RESET lock_timeout", "INSERT INTO public.deleted VALUES (1)")
}

func TestAnEmptyUnloggedTableBlocksTheSealOnceItsLockIsLost(t *testing.T) {
	c, execute := startRecheckedServer(t)
	execute("CREATE UNLOGGED TABLE public.deleted AS SELECT 1", "CREATE UNLOGGED TABLE public.filled AS SELECT 1")
	for _, test := range []struct{ beforeDrain, afterDrain string }{
		{afterDrain: "SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE relation = 'public.deleted'::regclass"},
		{beforeDrain: "INSERT INTO public.filled VALUES (1)"},
	} {
		execute("DELETE FROM public.deleted", "DELETE FROM public.filled")
		recheck, err := c.StartRecheck(t.Context())
		require.NoError(t, err)
		execute(test.beforeDrain)
		require.Equal(t, test.beforeDrain != "", recheck.FindBlocker(t.Context(), StageDrained) != nil)
		execute(test.afterDrain, "INSERT INTO public.deleted VALUES (1)")
		require.ErrorContains(t, recheck.FindBlocker(t.Context(), StageSealed), "unlogged_relation:postgres.public.deleted")
		recheck.Close()
	}
}

func BenchmarkRecheckWith2000Tables(b *testing.B) {
	c, execute := startRecheckedServer(b, "fsync=off")
	execute(`DO $$ BEGIN FOR n IN 1..2000 LOOP EXECUTE format('CREATE TABLE public.t%s (id int PRIMARY KEY, body text)', n); COMMIT; END LOOP; END $$`)
	recheck, err := c.StartRecheck(b.Context())
	require.NoError(b, err)
	defer recheck.Close()
	runChecks := func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, recheck.FindBlocker(b.Context(), StageDrained))
			recheck.unlogged.closeConnections()
		}
	}
	b.Run("notifications", runChecks)
	execute("CREATE UNLOGGED TABLE public.scratch AS SELECT 1", "DELETE FROM public.scratch")
	b.Run("deleted_rows", runChecks)
	execute("DROP TABLE public.scratch")
	recheck.unlogged.index.Close()
	b.Run("listing", runChecks)
}

func TestASequenceThatAFailoverHasLeftUnreadableBlocksNoHandoff(t *testing.T) {
	c, execute := startRecheckedServer(t)
	template, err := c.ConnectDatabase(t.Context(), "template1")
	require.NoError(t, err)
	results, err := template.PgConn().Exec(t.Context(), "CREATE UNLOGGED SEQUENCE public.ids; SELECT pg_relation_filepath('public.ids')").ReadAll()
	require.NoError(t, errors.Join(err, template.Close(t.Context())))
	execute("CHECKPOINT")
	require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory, string(results[1].Rows[0][0])), make([]byte, 8192), 0))
	// No buffer of the new database hides the zeros.
	execute("CREATE DATABASE promoted STRATEGY FILE_COPY")
	recheck, err := c.StartRecheck(t.Context())
	require.NoError(t, err)
	defer recheck.Close()
	require.NoError(t, errors.Join(recheck.FindBlocker(t.Context(), StageDrained), recheck.FindBlocker(t.Context(), StageSealed)))
}
