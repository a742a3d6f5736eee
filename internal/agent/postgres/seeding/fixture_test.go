package seeding

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

const (
	testSegmentSize = 16 << 20
	testTimeout     = 2 * time.Minute
)

var errCut = errors.New("the test has cut the connection")

// testServer is a real PostgreSQL as a Server.
type testServer struct {
	*testserver.Postgres
	t    *testing.T
	pool *pgxpool.Pool
}

func connectServer(t *testing.T, server *testserver.Postgres) *testServer {
	pool, err := pgxpool.New(t.Context(), server.URL)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return &testServer{Postgres: server, t: t, pool: pool}
}

// startSource starts a primary with about 30 MB in the table accounts.
func startSource(t *testing.T, settings ...string) *testServer {
	s := connectServer(t, testserver.StartPostgres(t, append([]string{"wal_keep_size=2GB"}, settings...)...))
	s.executeSQL("CREATE TABLE accounts AS SELECT id, 0 AS balance, repeat(md5(id::text), 8) AS padding FROM generate_series(1, 100000) id",
		"ALTER TABLE accounts ADD PRIMARY KEY (id)", "CHECKPOINT")
	return s
}

func (s *testServer) executeSQL(statements ...string) {
	s.t.Helper()
	for _, statement := range statements {
		_, err := s.pool.Exec(s.t.Context(), statement)
		require.NoError(s.t, err, statement)
	}
}

func (s *testServer) ReadLog(ctx context.Context) (log Log, err error) {
	const query = `SELECT standby, (CASE WHEN standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::int8 ` +
		`FROM pg_is_in_recovery() standby`
	log.SegmentSize, log.Position.Timeline = testSegmentSize, 1
	err = s.pool.QueryRow(ctx, query).Scan(&log.IsStandby, &log.Position.LSN)
	// No test goes beyond timeline 2.
	if content, _ := os.ReadFile(filepath.Join(s.GetDataDirectory(), walDirectoryName, "00000002.history")); len(content) > 0 {
		var high, low domain.LSN
		_, _ = fmt.Sscanf(string(content), "1 %X/%X", &high, &low)
		log.History = []domain.Position{{Timeline: 1, LSN: high<<32 | low}}
		if log.Position.LSN > log.History[0].LSN {
			log.Position.Timeline = 2
		}
	}
	return log, err
}

func (s *testServer) WriteRecord(ctx context.Context) (domain.Position, error) {
	log, err := s.ReadLog(ctx)
	if err == nil {
		err = s.pool.QueryRow(ctx, "SELECT (pg_logical_emit_message(true, 'test', '') - '0/0')::int8").Scan(&log.Position.LSN)
	}
	return log.Position, err
}

func (*testServer) CheckPages(context.Context, pgdata.ControlFile, string, int64, []byte) error {
	return nil
}

func (*testServer) WaitForSummaries(context.Context, domain.LSN) error { return nil }

func (s *testServer) RunCheckpoint(ctx context.Context) error {
	_, err := s.pool.Exec(ctx, "CHECKPOINT")
	return err
}

func (*testServer) WaitForAdmission(context.Context, engine.CopyOrder) error { return nil }

// ReportProgress slows the copy, so that it has several resumption points.
func (*testServer) ReportProgress(byteCount int) { time.Sleep(time.Duration(byteCount) * 20) }

// describeData returns a digest of every logged table, after checking its indexes against it.
func (s *testServer) describeData() map[string]string {
	s.t.Helper()
	rows, _ := s.pool.Query(s.t.Context(), "SELECT oid::regclass::text FROM pg_class "+
		"WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND relpersistence = 'p'")
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(s.t, err)
	digests := map[string]string{}
	for _, table := range tables {
		var digest string
		require.NoError(s.t, s.pool.QueryRow(s.t.Context(), "SELECT concat(count(*), ':', sum(hashtext(t::text))) FROM "+table+" t").Scan(&digest))
		digests[table] = digest
	}
	var indexed string
	const query = "SELECT sum((SELECT balance FROM accounts WHERE id = n))::text FROM generate_series(1, 100000) n"
	require.NoError(s.t, s.pool.QueryRow(s.t.Context(), query).Scan(&indexed))
	digests["accounts by index"] = indexed
	return digests
}

// copier drives the attempts of one copy.
type copier struct {
	t         *testing.T
	directory string
	reason    string
	// cutAfter, unless 0, is the number of bytes of files after which an attempt fails.
	cutAfter      int64
	receivedBytes atomic.Int64
	startCount    int
	completeCount int
	addsChecksums bool
}

type cutReader struct {
	net.Conn
	copier    *copier
	remaining int64
}

func (r *cutReader) Read(buffer []byte) (int, error) {
	count, err := r.Conn.Read(buffer)
	r.copier.receivedBytes.Add(int64(count))
	r.remaining -= int64(count)
	if r.copier.cutAfter > 0 && r.remaining <= 0 {
		return 0, errCut
	}
	return count, err
}

func (c *copier) runAttempt(source *testServer) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	var servers sync.WaitGroup
	defer servers.Wait()
	defer cancel()
	return Target{
		DataDirectory: c.directory, AddsChecksums: c.addsChecksums,
		Dial: func(_ context.Context, part engine.CopyPart) (net.Conn, engine.Description, error) {
			client, server := net.Pipe()
			servers.Go(func() {
				_ = Source{DataDirectory: source.GetDataDirectory(), Server: source}.ServeCopy(ctx, server, part, source)
			})
			if part == engine.CopyFiles {
				client = &cutReader{Conn: client, copier: c, remaining: c.cutAfter}
			}
			log, logError := source.ReadLog(ctx)
			control, err := pgdata.ReadControlFile(source.GetDataDirectory())
			if err = errors.Join(err, logError); err != nil {
				return nil, engine.Description{}, err
			}
			return client, engine.Description{SystemID: control.SystemID, History: log.History, Position: log.Position}, nil
		},
		ClearDirectory: func() error {
			c.startCount++
			return errors.Join(os.RemoveAll(c.directory), os.Mkdir(c.directory, 0o700))
		},
		LinkTablespace: func(oid uint32, _ string) error {
			location, link := fmt.Sprintf("%s-%d", c.directory, oid), filepath.Join(c.directory, tablespaceLinksName, fmt.Sprint(oid))
			_ = os.Remove(link)
			return errors.Join(os.MkdirAll(location, 0o700), os.Symlink(location, link))
		},
		OnComplete: func() error { c.completeCount++; return nil },
	}.ReceiveCopy(ctx, c.reason)
}

// runCutAttempt requires that an interrupted copy is marked, and that no server could start on it.
func (c *copier) runCutAttempt(source *testServer, cutAfter int64) {
	c.t.Helper()
	c.cutAfter = cutAfter
	require.ErrorIs(c.t, c.runAttempt(source), errCut)
	require.True(c.t, IsUnfinished(c.directory))
	require.NoFileExists(c.t, filepath.Join(c.directory, pgdata.ControlFilePath))
	require.Zero(c.t, c.completeCount)
	c.cutAfter = 0
}

// damageUnsavedBytes overwrites every byte beyond the saved progress, as a power loss may.
func (c *copier) damageUnsavedBytes() {
	target, state := Target{DataDirectory: c.directory}, copyState{}
	require.NoError(c.t,
		errors.Join(readStateFile(target.getStatePath(fileProgressFileName), &state.files), readStateFile(target.getStatePath(walProgressFileName), &state.wal)))
	overwriteFrom := func(name string, offset, count int64) error {
		file, err := os.OpenFile(filepath.Join(c.directory, name), os.O_WRONLY|os.O_CREATE, 0o600)
		if err == nil {
			_, err = io.Copy(io.NewOffsetWriter(file, offset), strings.NewReader(strings.Repeat("X", int(count))))
		}
		return errors.Join(err, file.Close())
	}
	require.NoError(c.t, walkDataDirectory(c.directory, func(next entry) error {
		switch order := comparePaths(next.path, state.files.Path); {
		case !next.isFile || order < 0:
			return nil
		case order == 0:
			return overwriteFrom(next.path, state.files.Offset, next.size+1)
		default:
			return overwriteFrom(next.path, 0, next.size+1)
		}
	}))
	if offset := int64(state.wal.LSN % testSegmentSize); state.wal.Timeline != 0 {
		segment := pgdata.Segment{Timeline: state.wal.Timeline, Start: state.wal.LSN - domain.LSN(offset)}
		require.NoError(c.t, overwriteFrom(filepath.Join(walDirectoryName, segment.FormatName(testSegmentSize)), offset, testSegmentSize-offset))
	}
}

// startCopy starts a standby, with no upstream unless settings name one, on what run copies.
func startCopy(source *testServer, run func(*copier), settings ...string) *testServer {
	return connectServer(source.t, source.StartCopy(source.t, func(dataDirectory string) {
		c := &copier{t: source.t, directory: dataDirectory}
		run(c)
		require.False(source.t, IsUnfinished(dataDirectory))
		require.Equal(source.t, 1, c.completeCount)
	}, append([]string{"wal_keep_size=2GB"}, settings...)...))
}

func startStreamingStandby(primary *testServer) *testServer {
	return startCopy(primary, func(c *copier) { require.NoError(c.t, c.runAttempt(primary)) },
		fmt.Sprintf("primary_conninfo=host=%s port=%d user=%s", primary.Directory, primary.Port, primary.User))
}

func (s *testServer) waitForReplay(primary *testServer) {
	end, err := primary.WriteRecord(s.t.Context())
	require.NoError(s.t, err)
	require.Eventually(s.t, func() bool {
		log, err := s.ReadLog(s.t.Context())
		return err == nil && log.Position.LSN >= end.LSN
	}, testTimeout, 10*time.Millisecond)
}
