package slots

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

const (
	testTimeout   = time.Minute
	pollInterval  = 10 * time.Millisecond
	createSlotSQL = "SELECT pg_create_logical_replication_slot('decoder', 'test_decoding')"
	horizonSQL    = "SELECT catalog_xmin::text FROM pg_replication_slots WHERE slot_type = 'physical'"
)

var settings = []string{"wal_level=logical", "wal_keep_size=1GB", "autovacuum=off"}

type replica struct {
	*Server
	t        *testing.T
	postgres *testserver.Postgres
}

func (r *replica) attachServer(postgres *testserver.Postgres) {
	pool, err := pgxpool.New(r.t.Context(), postgres.SocketURL)
	require.NoError(r.t, err)
	r.t.Cleanup(pool.Close)
	r.postgres, r.Pool, r.DataDirectory = postgres, pool, postgres.GetDataDirectory()
	r.ConnectionString = fmt.Sprintf("host=%s port=%d user=%s", postgres.Directory, postgres.Port, postgres.User)
	r.ConnectDatabase = func(ctx context.Context, _ string) (*pgx.Conn, error) { return pgx.Connect(ctx, postgres.SocketURL) }
	r.OpenLog = func() (pgdata.Log, error) { return pgdata.OpenLog(r.DataDirectory) }
}

// runSQL returns the first column of the last statement.
func (r *replica) runSQL(statements ...string) (values []string) {
	r.t.Helper()
	for _, statement := range statements {
		var err error
		rows, _ := r.Pool.Query(r.t.Context(), statement, pgx.QueryExecModeSimpleProtocol)
		values, err = pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(r.t, err, statement)
	}
	return values
}

func (r *replica) readPosition(function string) domain.Position {
	lsn, err := domain.ParseLSN(r.runSQL("SELECT " + function + "()::text")[0])
	require.NoError(r.t, err)
	return domain.Position{Timeline: 1, LSN: lsn}
}

func (r *replica) consumeInserts() []string {
	changes := r.runSQL("SELECT data FROM pg_logical_slot_get_changes('decoder', NULL, NULL)")
	return slices.DeleteFunc(changes, func(change string) bool { return !strings.Contains(change, "INSERT") })
}

// cluster is a primary with the slot decoder, and one standby. It implements Standbys.
type cluster struct {
	t                *testing.T
	primary, standby *replica
	replicator       *Replicator
	isUnreachable    bool
}

func startCluster(t *testing.T, standbySettings ...string) *cluster {
	return startClusterWithSettings(t, nil, standbySettings)
}

func startClusterWithSettings(t *testing.T, primarySettings, standbySettings []string) *cluster {
	t.Parallel()
	c := &cluster{t: t, primary: &replica{Server: &Server{}, t: t}, standby: &replica{Server: &Server{}, t: t}}
	postgres := testserver.StartPostgres(t, slices.Concat(settings, primarySettings)...)
	c.primary.attachServer(postgres)
	c.standby.attachServer(postgres.StartCopy(t, func(dataDirectory string) {
		backup := exec.Command(filepath.Join(postgres.BinDirectory, "pg_basebackup"), "-d", postgres.SocketURL, "-D", dataDirectory, "-R", "-N", "-c", "fast")
		output, err := backup.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}, slices.Concat(settings, standbySettings)...))
	c.primary.runSQL("CREATE TABLE payments (id int)", createSlotSQL)
	c.replicator = &Replicator{Server: c.primary.Server, Standbys: c}
	return c
}

func (c *cluster) BroadcastOrder(ctx context.Context, order api.SlotOrder) map[string]*api.SlotReport {
	if c.isUnreachable {
		return map[string]*api.SlotReport{"standby": nil}
	}
	report, err := c.SendOrder(ctx, "standby", order)
	require.NoError(c.t, err)
	return map[string]*api.SlotReport{"standby": report}
}

func (c *cluster) SendOrder(ctx context.Context, _ string, order api.SlotOrder) (*api.SlotReport, error) {
	report, err := c.standby.ApplyOrder(ctx, &order, c.waitForReplay(), Host{PrepareRestart: func() {}})
	if err == nil {
		report.IsStreaming = true
	}
	return report, err
}

func (*cluster) CanRestart(string, map[string]*api.SlotReport) bool { return true }

func (c *cluster) GetSavedPosition() domain.Position {
	return c.primary.readPosition("pg_current_wal_flush_lsn")
}

func (c *cluster) SaveLog(context.Context) (domain.Position, error) { return c.GetSavedPosition(), nil }

func (c *cluster) DownloadSegment(_ context.Context, agents []string, name string, _ domain.LSN) ([]byte, error) {
	require.Equal(c.t, []string{"standby"}, agents)
	return os.ReadFile(filepath.Join(c.standby.DataDirectory, "pg_wal", name))
}

func (c *cluster) waitForReplay() domain.Position {
	saved := c.GetSavedPosition()
	require.Eventually(c.t, func() bool { return c.standby.readPosition("pg_last_wal_replay_lsn").LSN >= saved.LSN }, testTimeout, pollInterval)
	return saved
}

func (c *cluster) runRound() {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	require.NoError(c.t, c.replicator.RunRound(ctx))
}

// installCopy restarts the standby in a copy of its data directory.
func (c *cluster) installCopy(furtherNames ...string) {
	stopped := c.standby.postgres
	err := c.standby.RunUntilStaged(c.t.Context(), func(context.Context) error { return c.replicator.RunRound(c.t.Context()) }, func() {
		require.NoError(c.t, syscall.Kill(stopped.PID, syscall.SIGINT))
		require.Eventually(c.t, func() bool { return pgdata.ReadPIDFile(stopped.GetDataDirectory()).PID == 0 }, testTimeout, pollInterval)
	})
	require.EqualError(c.t, err, ErrRestartNeeded.Error())
	c.standby.attachServer(stopped.StartCopy(c.t, func(dataDirectory string) {
		require.NoError(c.t, toolchain.CopyDirectory(c.t.Context(), stopped.GetDataDirectory(), dataDirectory))
	}, settings...))
	require.Empty(c.t, c.standby.ListCopies())
	c.runRound()
	require.ElementsMatch(c.t, append(furtherNames, "decoder"), c.standby.ListCopies())
}

func (c *cluster) promoteStandby() {
	c.waitForReplay()
	c.standby.runSQL("SELECT pg_promote()::text")
	require.NoError(c.t, errors.Join(c.standby.DropUnrecordedSlots(c.t.Context()), c.standby.CreatePlaceholders(c.t.Context())))
}

// advanceOriginal moves the restart position and the catalog_xmin of the primary's slot as far as the open transactions allow.
func (c *cluster) advanceOriginal() {
	for range 3 {
		c.primary.runSQL("CHECKPOINT")
		c.primary.consumeInserts()
	}
}

func TestCopyDeliversATransactionThatWasOpenAtItsRestartPosition(t *testing.T) {
	c := startCluster(t)
	beginInsert := func(id int) pgx.Tx {
		transaction, err := c.primary.Pool.Begin(t.Context())
		require.NoError(t, err)
		t.Cleanup(func() { _ = transaction.Rollback(context.Background()) })
		_, err = transaction.Exec(t.Context(), "INSERT INTO payments VALUES ($1)", id)
		require.NoError(t, err)
		return transaction
	}
	// With overlapping transactions, no record of the WAL is a consistent point by itself.
	open := beginInsert(0)
	for id := 1; id <= 3; id++ {
		c.advanceOriginal()
		next := beginInsert(id)
		require.NoError(t, open.Commit(t.Context()))
		open = next
	}
	c.advanceOriginal()
	c.installCopy()
	require.NoError(t, open.Commit(t.Context()))
	c.promoteStandby()
	require.Equal(t, []string{"table public.payments: INSERT: id[integer]:3"}, c.standby.consumeInserts())
}

func TestCatalogRowsAreRetainedForAStandbyThatDoesNotReport(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	c.isUnreachable = true
	c.runRound()
	c.primary.runSQL("CREATE TABLE transient AS SELECT 7 AS id", "DROP TABLE transient")
	c.advanceOriginal()
	c.runRound()
	c.primary.runSQL("VACUUM", "CHECKPOINT")
	c.promoteStandby()
	require.Equal(t, []string{"table public.transient: INSERT: id[integer]:7"}, c.standby.consumeInserts())
}

func TestCopyAndHorizonFollowTheOriginalUntilItIsDropped(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	firstHorizon := c.primary.runSQL(horizonSQL)
	c.primary.runSQL("INSERT INTO payments VALUES (1)")
	for range 3 {
		c.advanceOriginal()
		c.runRound()
	}
	require.NotEqual(t, firstHorizon, c.primary.runSQL(horizonSQL))
	require.Equal(t, c.primary.runSQL(horizonSQL), c.standby.runSQL(horizonSQL))

	c.primary.runSQL("SELECT pg_drop_replication_slot('decoder')")
	c.runRound()
	for _, replica := range []*replica{c.primary, c.standby} {
		require.Empty(t, replica.runSQL("SELECT slot_name FROM pg_replication_slots"))
	}
}

func TestStandbyRefusesACopyWithWhichItCouldNotStart(t *testing.T) {
	for setting, expected := range map[string]string{"wal_level=replica": "expected logical", "max_replication_slots=1": "expected at least 2"} {
		t.Run(setting, func(t *testing.T) {
			require.ErrorContains(t, startCluster(t, setting).replicator.RunRound(t.Context()), expected)
		})
	}
}

func TestCopyDecodesAcrossAnEarlierRewriteOfTheCatalogs(t *testing.T) {
	c := startCluster(t)
	c.primary.runSQL("ALTER TABLE payments ADD amount int; INSERT INTO payments VALUES (1, 500)", "VACUUM FULL pg_class, pg_attribute", "CHECKPOINT")
	c.installCopy()
	c.promoteStandby()
	require.Equal(t, []string{"table public.payments: INSERT: id[integer]:1 amount[integer]:500"}, c.standby.consumeInserts())
}

func TestADroppedSlotStaysDroppedAfterAnImmediateFailoverToAStandbyThatGotNoOrder(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	c.isUnreachable = true
	c.primary.runSQL("SELECT pg_drop_replication_slot('decoder')")
	require.NoError(t, c.primary.SaveDrops(t.Context(), c))
	c.promoteStandby()
	require.NotContains(t, c.standby.runSQL("SELECT slot_name FROM pg_replication_slots"), "decoder")
}

func TestADropReachesTheStandbysWhileTheOriginsAreLocked(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	require.NoError(t, pgx.BeginTxFunc(t.Context(), c.primary.Pool, pgx.TxOptions{BeginQuery: "BEGIN; LOCK pg_replication_origin IN EXCLUSIVE MODE"}, func(pgx.Tx) error {
		c.primary.runSQL("SELECT pg_drop_replication_slot('decoder')")
		return c.primary.SaveDrops(t.Context(), c)
	}))
	require.False(t, c.primary.HasPendingDrop())
	require.Empty(t, c.standby.ListCopies())
	missingNames, err := c.standby.ReadMissingIncarnations(t.Context())
	require.NoError(t, err)
	require.Empty(t, missingNames, "a promotion would take the slot from a standby that has missed the order")
	c.runRound()
	require.Empty(t, c.primary.runSQL("SELECT roname FROM pg_replication_origin"))
}

func TestASlotThatIsDroppedWhileTheOriginsAreLockedStaysDroppedOnAStandbyThatGotNoOrder(t *testing.T) {
	c := startCluster(t)
	c.primary.runSQL("SELECT pg_create_logical_replication_slot('second', 'test_decoding')")
	c.installCopy("second")
	c.isUnreachable = true
	require.NoError(t, pgx.BeginTxFunc(t.Context(), c.primary.Pool, pgx.TxOptions{BeginQuery: "BEGIN; LOCK pg_replication_origin IN EXCLUSIVE MODE"}, func(pgx.Tx) error {
		c.primary.runSQL("SELECT pg_drop_replication_slot('decoder')")
		return c.primary.SaveDrops(t.Context(), c)
	}))
	c.promoteStandby()
	require.Equal(t, []string{"second"}, c.standby.runSQL("SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'"))
	missingNames, err := c.standby.ReadMissingIncarnations(t.Context())
	require.NoError(t, err)
	require.Empty(t, missingNames)

	admin, err := c.standby.ConnectDatabase(t.Context(), "")
	require.NoError(t, err)
	defer admin.Close(t.Context())
	require.NoError(t, RemoveOrigins(t.Context(), admin))
	require.Empty(t, c.standby.runSQL("SELECT description FROM pg_shdescription WHERE classoid = 'pg_tablespace'::regclass"))
}

func TestTheSlotsOfTheLastReleaseKeepTheirCopiesAndADetachRemovesOnlyTheOrigins(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	for _, replica := range []*replica{c.primary, c.standby} {
		require.NoError(t, os.Truncate(replica.getSlotPath("decoder", markerFileName), 0))
	}
	c.runRound()
	c.promoteStandby()
	incarnations, err := c.standby.ReadIncarnations()
	require.NoError(t, err)
	require.Equal(t, map[string]string{"decoder": inheritedIncarnation}, incarnations)
	admin, err := c.standby.ConnectDatabase(t.Context(), "")
	require.NoError(t, err)
	defer admin.Close(t.Context())
	require.NoError(t, errors.Join(c.standby.RemoveManagedSlots(t.Context(), true, true), RemoveOrigins(t.Context(), admin), c.standby.DropUnrecordedSlots(t.Context())))
	require.Equal(t, []string{"decoder"}, c.standby.runSQL("SELECT slot_name::text FROM pg_replication_slots UNION SELECT roname FROM pg_replication_origin"))
}

func TestTheCopyOfADroppedSlotDoesNotCountForANewOneOfItsName(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	c.primary.runSQL("SELECT pg_drop_replication_slot('decoder')", createSlotSQL)
	usage := preflight.Usage{Slots: []preflight.Slot{{Name: "decoder", IsLogical: true, IsNew: !c.primary.IsReplicated("decoder")}}}
	require.NotEmpty(t, preflight.CheckSlotCopies(usage, preflight.Profile{SlotCopies: c.standby.ListCopies()}, "standby"))
	c.runRound()
	require.Empty(t, c.standby.ListCopies())
}

func TestAStandbyThatMissesADropGetsANewCopyForTheNewSlotOfThatName(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	c.isUnreachable = true
	c.primary.runSQL("INSERT INTO payments VALUES (1)", "SELECT pg_drop_replication_slot('decoder')", createSlotSQL)
	c.runRound()
	incarnation, primaryErr := c.primary.ReadIncarnation("decoder")
	incarnations, err := c.standby.ReadIncarnations()
	require.NoError(t, errors.Join(primaryErr, err))
	usage := preflight.Usage{Slots: []preflight.Slot{{Name: "decoder", IsLogical: true, Incarnation: incarnation}}}
	require.NotEmpty(t, preflight.CheckSlotCopies(usage, preflight.Profile{SlotCopies: c.standby.ListCopies(), SlotIncarnations: incarnations}, "standby"))
	require.False(t, c.primary.HasPendingDrop(), "an unreachable standby must not delay every reply")
	c.isUnreachable = false
	c.installCopy()
	c.primary.runSQL("INSERT INTO payments VALUES (2)")
	c.promoteStandby()
	require.Equal(t, []string{"table public.payments: INSERT: id[integer]:2"}, c.standby.consumeInserts())
}

func TestAMarkerThatCannotBeReadDropsNoCopy(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	// Every read of a directory fails, also for root.
	marker := c.primary.getSlotPath("decoder", markerFileName)
	require.NoError(t, errors.Join(os.Rename(marker, marker+".moved"), os.Mkdir(marker, 0o700)))
	require.Error(t, c.replicator.RunRound(t.Context()))
	require.NoError(t, errors.Join(os.Remove(marker), os.Rename(marker+".moved", marker)))
	c.promoteStandby()
	require.Contains(t, c.standby.runSQL("SELECT slot_name FROM pg_replication_slots"), "decoder")
}
