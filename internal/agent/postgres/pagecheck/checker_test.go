package pagecheck

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/clock"
)

// testReplica is a real server as a Replica. The first of its site is the primary.
type testReplica struct {
	*testserver.Postgres
	pool *pgxpool.Pool
	site []*testReplica
}

func startSite(t *testing.T, hasChecksums bool) []*testReplica {
	settings := []string{"wal_keep_size=1GB", "shared_buffers=1MB", "autovacuum=off"}
	startBackup := func(source *testserver.Postgres, flag string, settings ...string) *testserver.Postgres {
		return source.StartCopy(t, func(directory string) {
			output, err := exec.Command(filepath.Join(source.BinDirectory, "pg_basebackup"), "-d", source.SocketURL, "-D", directory, flag, "-c", "fast").CombinedOutput()
			require.NoError(t, err, "%s", output)
			control, err := pgdata.ReadControlFile(directory)
			require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, pgdata.ControlFilePath), control.WithChecksums(hasChecksums).BuildFile(), 0o600)))
		}, settings...)
	}
	primary, site := startBackup(testserver.StartPostgres(t), "-N", settings...), make([]*testReplica, 3)
	for index := range site {
		server := primary
		if index > 0 {
			// As beside an adopted primary, this gives some pages another LSN.
			server = startBackup(primary, "-NR", append(settings, "wal_log_hints=on")...)
		}
		pool, err := pgxpool.New(t.Context(), server.SocketURL)
		require.NoError(t, err)
		t.Cleanup(pool.Close)
		site[index] = &testReplica{server, pool, site}
	}
	return site
}

func (r *testReplica) newChecker() *Checker {
	return &Checker{Replica: r, DataDirectory: r.GetDataDirectory()}
}

func (r *testReplica) runPass(ctx context.Context) error {
	return r.newChecker().RunPass(ctx, func(int) error { return nil })
}

func (r *testReplica) executeSQL(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := r.pool.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (r *testReplica) GetPosition() (domain.Position, error) {
	lsn, err := r.ReadLogEnd(context.Background())
	return domain.Position{Timeline: 1, LSN: lsn}, err
}

func (r *testReplica) ReadLogEnd(ctx context.Context) (lsn domain.LSN, err error) {
	err = r.pool.QueryRow(ctx, "SELECT (coalesce(CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() END, pg_current_wal_insert_lsn()) - '0/0')::int8").Scan(&lsn)
	return lsn, err
}

func (*testReplica) IsInCatalog(context.Context, string) (bool, error) { return true, nil }

// RunCheckpoint flushes every replica.
func (r *testReplica) RunCheckpoint(ctx context.Context) error {
	var lsn string
	primary := r.site[0]
	err := errors.Join(primary.executeSQL(ctx, "CHECKPOINT"), primary.pool.QueryRow(ctx, "SELECT pg_logical_emit_message(true, '', '')::text").Scan(&lsn))
	for _, standby := range r.site[1:] {
		err = errors.Join(err, clock.WaitUntil(ctx, 10*time.Millisecond, func() error {
			return standby.pool.QueryRow(ctx, "SELECT WHERE pg_last_wal_replay_lsn() >= $1::text::pg_lsn", lsn).Scan()
		}), standby.executeSQL(ctx, "CHECKPOINT"))
	}
	return err
}

func (r *testReplica) ListPeers() []string {
	index := slices.Index(r.site, r)
	return []string{strconv.Itoa((index + 1) % 3), strconv.Itoa((index + 2) % 3)}
}

func (r *testReplica) ReadPeerDigests(ctx context.Context, peer string, ranges []api.PageRange) (*api.PageDigests, error) {
	return r.site[peer[0]-'0'].newChecker().ReadDigests(ctx, ranges)
}

func (r *testReplica) ReadPeerCommitCount(ctx context.Context, peer string, transactions api.TransactionRange) (*api.CommitCount, error) {
	return r.site[peer[0]-'0'].newChecker().CountCommits(ctx, transactions)
}

func (r *testReplica) ReadPeerSectorCount(ctx context.Context, peer string, sectors api.SectorRange) (*api.SectorCount, error) {
	return r.site[peer[0]-'0'].newChecker().CountSectors(ctx, sectors)
}

func runInBothModes(t *testing.T, run func(t *testing.T, site []*testReplica)) {
	for _, hasChecksums := range []bool{false, true} {
		t.Run("data_checksums="+strconv.FormatBool(hasChecksums), func(t *testing.T) {
			t.Parallel()
			run(t, startSite(t, hasChecksums))
		})
	}
}

func TestOnlyTheReplicaWithADamagedFileFindsDamage(t *testing.T) {
	t.Parallel()
	const pageSize = pgdata.PageSize
	damages := map[string]func(old, current []byte) []byte{
		"changed": func(_, current []byte) []byte { return bytes.Replace(current, []byte("saved"), []byte("paved"), 1) },
		"zeroed": func(_, current []byte) []byte {
			return slices.Concat(current[:pageSize], make([]byte, pageSize), current[2*pageSize:])
		},
		"garbled":   func(_, current []byte) []byte { return slices.Concat(bytes.Repeat([]byte{0xFF}, 512), current[512:]) },
		"truncated": func(_, _ []byte) []byte { return nil },
		"reverted":  func(old, _ []byte) []byte { return old },
	}
	runInBothModes(t, func(t *testing.T, site []*testReplica) {
		ctx, primary := t.Context(), site[0]
		type damagedFile struct {
			replica *testReplica
			path    string
		}
		var damaged []damagedFile
		for name, damage := range damages {
			for _, suffix := range []string{"", "_pkey"} {
				table, file := name+strconv.Itoa(len(damaged)), damagedFile{replica: site[len(damaged)%3]}
				var contents [2][]byte
				require.NoError(t, primary.executeSQL(ctx, "CREATE TABLE "+table+" (id text PRIMARY KEY)"))
				require.NoError(t, primary.pool.QueryRow(ctx, "SELECT pg_relation_filepath($1::text)", table+suffix).Scan(&file.path))
				path := filepath.Join(file.replica.GetDataDirectory(), file.path)
				for index := range contents {
					err := errors.Join(primary.executeSQL(ctx, "INSERT INTO "+table+" SELECT 'saved' || random() FROM generate_series(1, 500)"), primary.RunCheckpoint(ctx))
					require.NoError(t, err)
					contents[index], err = os.ReadFile(path)
					require.NoError(t, err)
				}
				require.NoError(t, os.WriteFile(path, damage(contents[0], contents[1]), 0o600))
				damaged = append(damaged, file)
			}
		}
		var checks errgroup.Group
		results := make([][3]error, len(damaged))
		for fileIndex, file := range damaged {
			for index, replica := range site {
				checks.Go(func() error {
					results[fileIndex][index] = replica.newChecker().CheckRanges(ctx, replica.newChecker().listFileRanges(file.path))
					return nil
				})
			}
		}
		require.ErrorIs(t, primary.runPass(ctx), ErrDamaged)
		require.NoError(t, checks.Wait())
		for fileIndex, file := range damaged {
			for index, err := range results[fileIndex] {
				if site[index] == file.replica {
					require.ErrorIs(t, err, ErrDamaged, file.path)
				} else {
					require.NoError(t, err)
				}
			}
		}
	})
}

func TestATornPageThatABufferWillReplaceIsNotDamagedAndATruncationNeedsNoPass(t *testing.T) {
	t.Parallel()
	ctx, site := t.Context(), startSite(t, true)
	primary := site[0]
	var path string
	require.NoError(t, errors.Join(primary.executeSQL(ctx, "CREATE TABLE torn AS SELECT 1 AS id"), primary.RunCheckpoint(ctx),
		primary.pool.QueryRow(ctx, "UPDATE torn SET id = 2 RETURNING pg_relation_filepath('torn')").Scan(&path)))
	require.NoError(t, os.WriteFile(filepath.Join(primary.GetDataDirectory(), path), bytes.Repeat([]byte{0xFF}, pgdata.PageSize), 0o600))
	require.NoError(t, primary.runPass(ctx))

	pageCounts, err := primary.newChecker().CheckFileEnds(ctx, nil)
	require.NoError(t, errors.Join(err, primary.RunCheckpoint(ctx), os.Truncate(filepath.Join(primary.GetDataDirectory(), path), 0)))
	_, err = primary.newChecker().CheckFileEnds(ctx, pageCounts)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestConcurrentChangesAndHintBitsAreNotDamage(t *testing.T) {
	t.Parallel()
	workload := []string{
		"CREATE TABLE items (id int PRIMARY KEY, kind int, body text, tags int[])",
		"CREATE INDEX ON items (kind); CREATE INDEX ON items USING hash (kind); CREATE INDEX ON items USING gin (tags); CREATE INDEX ON items USING brin (id)",
		"CREATE INDEX ON items USING gist (point(id, kind)); CREATE INDEX ON items USING spgist (point(id, kind))",
		"INSERT INTO items SELECT id, id % 7, CASE WHEN id % 3 = 0 THEN repeat(md5(id::text), id % 40) END, ARRAY[id % 50] FROM generate_series(1, 4000) AS id",
		"CHECKPOINT", "SELECT count(*) FROM items", "BEGIN; UPDATE items SET kind = 9 WHERE id % 5 = 0; ROLLBACK",
		"INSERT INTO items SELECT generate_series(3500, 4500) ON CONFLICT (id) DO UPDATE SET body = 'upserted'",
		"BEGIN; SELECT FROM items WHERE id % 11 = 0 FOR SHARE; SAVEPOINT locked; UPDATE items SET body = '' WHERE id % 22 = 0; COMMIT",
		"DELETE FROM items WHERE id > 2000", "SELECT count(*) FROM items WHERE id BETWEEN 2000 AND 2050", "VACUUM (FREEZE, ANALYZE) items",
		"CREATE UNLOGGED TABLE scratch AS SELECT * FROM items", "CREATE TABLE rewritten AS SELECT * FROM items", "CHECKPOINT", "VACUUM FULL rewritten, pg_class",
		"CREATE DATABASE copied STRATEGY FILE_COPY",
	}
	runInBothModes(t, func(t *testing.T, site []*testReplica) {
		ctx, primary := t.Context(), site[0]
		running, stop := context.WithCancel(ctx)
		defer stop()
		var checks errgroup.Group
		for _, replica := range site {
			checks.Go(func() (err error) {
				for isLastPass := false; !isLastPass && err == nil; {
					isLastPass, err = running.Err() != nil, replica.runPass(ctx)
				}
				return err
			})
		}
		for range 3 {
			require.NoError(t, primary.executeSQL(ctx, "DROP TABLE IF EXISTS items, scratch, rewritten", "DROP DATABASE IF EXISTS copied"))
			require.NoError(t, errors.Join(primary.executeSQL(ctx, workload...), primary.RunCheckpoint(ctx)))
		}
		stop()
		require.NoError(t, checks.Wait())
	})
}

func TestARequestMayNameOnlyABoundedPartOfRelationFiles(t *testing.T) {
	t.Parallel()
	valid := api.PageRange{Path: "base/1/2", PageCount: maxRangePageCount}
	require.NoError(t, validateRanges([]api.PageRange{valid}))
	for _, ranges := range [][]api.PageRange{
		{{Path: "server.key", PageCount: 1}}, {{Path: valid.Path, PageCount: -1}}, {{Path: valid.Path, FirstIndex: -1, PageCount: 1}}, slices.Repeat([]api.PageRange{valid}, 9),
	} {
		require.Error(t, validateRanges(ranges))
	}
}
