package unlogged

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

const (
	createSQL = `CREATE EXTENSION amcheck; CREATE UNLOGGED TABLE waived AS SELECT 1;
		CREATE UNLOGGED TABLE "a;""b" (id serial PRIMARY KEY, location point, tags int[], note text);
		CREATE VIEW carts AS TABLE "a;""b";
		CREATE INDEX ON "a;""b" USING gist (location); CREATE INDEX ON "a;""b" USING gin (tags); CREATE INDEX ON "a;""b" USING hash (note);
		CREATE FUNCTION reject_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'rejected'; END$$;
		CREATE EVENT TRIGGER reject_ddl ON ddl_command_start EXECUTE FUNCTION reject_ddl()`
	insertSQL = `INSERT INTO carts (location, tags, note) SELECT point(random(), random()), ARRAY[number % 7],
		(SELECT string_agg(md5(random()::text), '') FROM generate_series(0, CASE number % 500 WHEN 0 THEN 500 ELSE 0 END)) FROM generate_series(1, 20000) AS number`
	// summarySQL reads the table, its TOAST table, its sequence and three of its indexes.
	summarySQL = `SELECT (md5(string_agg(carts::text, '' ORDER BY id)), (SELECT last_value FROM "a;""b_id_seq"), bt_index_check('"a;""b_pkey"', true)::text,
		(SELECT count(*) FROM carts WHERE location <@ '(0,0),(0.5,0.5)'::box), (SELECT count(*) FROM carts WHERE tags @> '{3}'))::text FROM carts`
)

type testServer struct {
	*testing.T
	*Server
	admin *pgx.Conn
}

func newTestServer(t *testing.T, postgres *testserver.Postgres) testServer {
	server := &Server{
		DataDirectory: postgres.GetDataDirectory(),
		ConnectDatabase: func(ctx context.Context, _ string) (*pgx.Conn, error) {
			return pgx.Connect(ctx, postgres.SocketURL+"&default_query_exec_mode=simple_protocol&enable_seqscan=off&jit=off")
		},
		ListWaivers: func() []string { return []string{"unlogged_relation:postgres.public.waived"} },
		WriteMarker: func(context.Context) (domain.Position, error) { return domain.Position{}, nil },
	}
	admin, err := server.ConnectDatabase(t.Context(), "postgres")
	require.NoError(t, err)
	t.Cleanup(func() { _ = admin.Close(context.Background()) })
	return testServer{t, server, admin}
}

func (s testServer) executeSQL(statements ...string) {
	for _, statement := range statements {
		_, err := s.admin.Exec(s.Context(), statement)
		require.NoError(s, err, statement)
	}
}

func (s testServer) queryText(query string, arguments ...any) (text string) {
	require.NoError(s, s.admin.QueryRow(s.Context(), query, arguments...).Scan(&text), query)
	return text
}

func (s testServer) planTransfer() *Transfer {
	transfer, err := s.PlanTransfer(s.Context(), []string{"postgres"})
	require.NoError(s, err)
	s.Cleanup(transfer.Close)
	return transfer
}

func TestAPromotionInstallsTheRelationsAsTheyWereAtTheSeal(t *testing.T) {
	primary := testserver.StartPostgres(t, "autovacuum=off")
	source := newTestServer(t, primary)
	source.executeSQL(createSQL, insertSQL)
	target := newTestServer(t, primary.StartCopy(t, func(directory string) {
		output, err := exec.Command(filepath.Join(primary.BinDirectory, "pg_basebackup"), "-d", primary.SocketURL, "-D", directory, "-RN", "-cfast").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}, "recovery_end_command="+InstallCommand))
	sentCount, serverPID, sealed := 0, 1, domain.Position{Timeline: 1, LSN: 1}
	send := func(_ context.Context, message *api.UnloggedPages) error {
		for _, file := range message.Files {
			sentCount += len(file.Blocks)
		}
		return target.StagePages(message, serverPID)
	}

	t.Log("a restarted standby and a terminated lock are reported")
	transfer := source.planTransfer()
	require.NoError(t, transfer.SendChanges(t.Context(), send, true))
	serverPID++
	require.ErrorContains(t, transfer.SendEnd(t.Context(), send, sealed), "lacks the earlier pages")
	source.executeSQL("SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE state = 'idle in transaction'")
	require.ErrorContains(t, transfer.SendEnd(t.Context(), send, sealed), "terminated")
	require.ErrorContains(t, send(t.Context(), &api.UnloggedPages{Files: []api.UnloggedFile{{Path: "base/../1"}}}), "does not match")

	transfer = source.planTransfer()
	for _, statement := range []string{
		"TRUNCATE \"a;\"\"b\"", insertSQL, insertSQL, "DELETE FROM carts WHERE id > 45000 OR id % 3 = 0", "VACUUM", insertSQL, summarySQL,
	} {
		require.NoError(t, transfer.SendChanges(t.Context(), send, false))
		source.executeSQL(statement)
	}
	require.NoError(t, transfer.SendChanges(t.Context(), send, false))
	source.executeSQL("INSERT INTO carts (note) VALUES ('last')", "SET lock_timeout = 10")
	expected := source.queryText(summarySQL)
	sentCount = 0
	require.NoError(t, transfer.SendChanges(t.Context(), send, true))
	require.Less(t, sentCount, 20)
	toastTable := source.queryText(`SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'a;"b'`)
	for _, statement := range []string{"DELETE FROM carts", `SELECT nextval('"a;""b_id_seq"')`, "VACUUM " + toastTable} {
		_, err := source.admin.Exec(t.Context(), statement)
		require.ErrorContains(t, err, "lock timeout", statement)
	}
	require.NoError(t, transfer.SendEnd(t.Context(), send, sealed))

	logEnd := source.queryText("SELECT pg_switch_wal()::text")
	for target.queryText("SELECT (pg_last_wal_replay_lsn() >= $1)::text", logEnd) != "true" {
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(t, target.PrepareInstallation(sealed, 2))
	require.NoError(t, primary.GetAccount().GrantOwnership(target.DataDirectory))
	target.executeSQL("SELECT pg_promote()")
	require.NoError(t, target.FinishInstallation())
	require.Equal(t, expected, target.queryText(summarySQL))
	require.Equal(t, "0", target.queryText("SELECT count(*)::text FROM waived"))
	target.executeSQL(insertSQL)
	require.Equal(t, target.queryText("SELECT count(location)::text FROM carts WHERE id > 0"),
		target.queryText("SELECT count(*)::text FROM carts WHERE location <@ '(0,0),(1,1)'::box"))

	t.Log("relations above the limit are not covered")
	transfer.Close()
	require.NoError(t, os.Truncate(filepath.Join(source.DataDirectory, source.queryText(`SELECT pg_relation_filepath('"a;""b"')`)), 1<<30))
	require.Empty(t, source.planTransfer().ListNames())
}

// countFinalBlocks returns the blocks that the hold has to send, if the clients change changeRatio of the pages as fast as those are sent.
func countFinalBlocks(t *testing.T, changeRatio float64) (finalBlockCount int) {
	source := newTestServer(t, testserver.StartPostgres(t, "autovacuum=off"))
	source.executeSQL("CREATE UNLOGGED TABLE pages WITH (fillfactor = 10) AS SELECT id, 0 AS version, repeat('x', 900) FROM generate_series(1, 2000) AS id")
	transfer := source.planTransfer()
	send := func(_ context.Context, message *api.UnloggedPages) error {
		for _, file := range message.Files {
			_, err := source.admin.Exec(t.Context(), "UPDATE pages SET version = version + 1 WHERE id - 1 = ANY ($1::int8[])", file.Blocks[:int(changeRatio*float64(len(file.Blocks)))])
			require.NoError(t, err)
		}
		return nil
	}
	require.NoError(t, transfer.CatchUp(t.Context(), send))
	require.NoError(t, transfer.SendChanges(t.Context(), func(_ context.Context, message *api.UnloggedPages) error {
		for _, file := range message.Files {
			finalBlockCount += len(file.Blocks)
		}
		return nil
	}, true))
	return finalBlockCount
}

func TestACatchUpLeavesTheHoldOnlyTheChangesOfAShortPass(t *testing.T) {
	t.Parallel()
	finalBlockCount := countFinalBlocks(t, 0.5)
	require.Positive(t, finalBlockCount)
	require.LessOrEqual(t, finalBlockCount, blocksPerMessage)
}

func TestKnownBugTheHoldSendsATableThatChangesAsFastAsItIsSent(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "T47", countFinalBlocks(t, 1) > 1000, "the hold has to send most of the table")
}

func TestNoStatementWaitsForATransferBetweenItsPasses(t *testing.T) {
	t.Parallel()
	postgres := testserver.StartPostgres(t, "autovacuum=off", "wal_level=logical")
	source := newTestServer(t, postgres)
	// The last portal of the extended protocol keeps its snapshot until the transaction ends.
	source.ConnectDatabase = func(ctx context.Context, _ string) (*pgx.Conn, error) { return pgx.Connect(ctx, postgres.SocketURL) }
	source.executeSQL("CREATE UNLOGGED TABLE carts AS SELECT 1 AS id", "CREATE TABLE orders (id int)", "SET lock_timeout = 1")
	transfer, sentCount := source.planTransfer(), 0
	send := func(_ context.Context, message *api.UnloggedPages) error {
		sentCount += len(message.Files[0].Blocks)
		return nil
	}
	require.NoError(t, transfer.CatchUp(t.Context(), send))
	source.executeSQL("CREATE INDEX CONCURRENTLY ON orders (id)", "SELECT pg_create_logical_replication_slot('changes', 'pgoutput')", "DELETE FROM carts")
	require.NoError(t, transfer.SendChanges(t.Context(), send, true))
	require.Equal(t, 2, sentCount)
}

func TestARestartedAgentInstallsOnlyIntactFilesAtTheSealedPosition(t *testing.T) {
	sealed := domain.Position{Timeline: 1, LSN: 2}
	keepFile := func(string) error { return nil }
	for name, testCase := range map[string]struct {
		logEnd, expected domain.Position
		changeFile       func(path string) error
	}{
		"sealed position": {logEnd: sealed, expected: sealed, changeFile: keepFile},
		"shorter log":     {logEnd: domain.Position{Timeline: 1, LSN: 1}, changeFile: keepFile},
		"longer log":      {logEnd: domain.Position{Timeline: 1, LSN: 3}, changeFile: keepFile},
		"later timeline":  {logEnd: domain.Position{Timeline: 2, LSN: 2}, changeFile: keepFile},
		"removed file":    {logEnd: sealed, changeFile: os.Remove},
		"truncated file":  {logEnd: sealed, changeFile: func(path string) error { return os.Truncate(path, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			server := &Server{DataDirectory: t.TempDir()}
			require.NoError(t, server.StagePages(&api.UnloggedPages{Files: []api.UnloggedFile{{Path: "base/5/16384", BlockCount: 1}}, SealedPosition: sealed}, 1))
			require.NoError(t, testCase.changeFile(filepath.Join(server.DataDirectory, "base", stagingDirectory, "5/16384")))
			server = &Server{DataDirectory: server.DataDirectory}
			require.NoError(t, server.PrepareInstallation(testCase.logEnd, 3))
			require.Equal(t, testCase.expected, server.GetInstalledPosition(3))
			require.Zero(t, server.GetInstalledPosition(4))
			_, err := os.Stat(filepath.Join(server.DataDirectory, scriptPath))
			require.Equal(t, testCase.expected == sealed, err == nil)
			server.DiscardStaged()
			restarted := &Server{DataDirectory: server.DataDirectory}
			require.Equal(t, testCase.expected, restarted.GetInstalledPosition(3))
			require.Zero(t, restarted.GetInstalledPosition(4))
			require.NoDirExists(t, filepath.Join(server.DataDirectory, "base", stagingDirectory))
		})
	}
}

func TestATransferNeedsNoFileInTheDefaultTablespace(t *testing.T) {
	const tablespace = "pg_tblspc/16384/PG_15_202209061"
	server, sealed := &Server{DataDirectory: t.TempDir()}, domain.Position{Timeline: 1, LSN: 2}
	require.NoError(t, os.MkdirAll(filepath.Join(server.DataDirectory, tablespace), 0o700))
	require.NoError(t, server.StagePages(&api.UnloggedPages{Files: []api.UnloggedFile{{Path: tablespace + "/5/16385", BlockCount: 1}}, SealedPosition: sealed}, 1))
	require.NoError(t, server.PrepareInstallation(sealed, 3))
	require.Equal(t, sealed, server.GetInstalledPosition(3))
}
