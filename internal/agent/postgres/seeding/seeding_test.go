package seeding

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

const updateSQL = "UPDATE accounts SET balance = balance + 1 WHERE id % 97 = 0"

func TestCopyResumesAfterPowerLossesWhileFilesChange(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	location := filepath.Join(source.Directory, "tablespace")
	source.executeSQL(fmt.Sprintf("COPY (SELECT) TO PROGRAM 'mkdir %s; cat'", location), fmt.Sprintf("CREATE TABLESPACE second LOCATION '%s'", location),
		"CREATE TABLE elsewhere TABLESPACE second AS SELECT * FROM accounts LIMIT 20000", "CREATE UNLOGGED TABLE scratch AS SELECT * FROM accounts LIMIT 1000",
		"CREATE TABLE rewritten AS SELECT * FROM accounts LIMIT 5000",
		"CREATE TABLE shrinking AS SELECT * FROM accounts LIMIT 30000", "CREATE TABLE round_0 ()", "CHECKPOINT")
	standby := startCopy(source, func(c *copier) {
		for round := 1; round <= 6; round++ {
			c.runCutAttempt(source, 1<<20)
			c.damageUnsavedBytes()
			source.executeSQL(updateSQL, "VACUUM FULL rewritten", fmt.Sprintf("DELETE FROM shrinking WHERE id > %d", 30000-4000*round), "VACUUM shrinking",
				fmt.Sprintf("DROP TABLE round_%d", round-1), fmt.Sprintf("CREATE TABLE round_%d AS SELECT * FROM accounts LIMIT 500", round),
				"UPDATE elsewhere SET balance = balance + 1 WHERE id % 50 = 0", "CHECKPOINT")
		}
		require.NoError(t, c.runAttempt(source))
		require.Equal(t, 1, c.startCount)
	})
	require.Equal(t, source.describeData(), standby.describeData())
}

func TestCopyUnderWritesIsConsistentWhenItFirstAnswers(t *testing.T) {
	t.Parallel()
	source := startSource(t, "shared_buffers=1MB")
	ctx, stopWriting := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stopWriting()
	writer.Go(func() {
		// Each transfer joins a page that the copy reads early with one that it reads late.
		for id := 1; ctx.Err() == nil; id = id%40000 + 37 {
			_, err := source.pool.Exec(t.Context(), "UPDATE accounts SET balance = balance + sign(id - 50000) WHERE id IN ($1, 100001 - $1)", id)
			assert.NoError(t, err)
		}
	})
	standby := startCopy(source, func(c *copier) {
		c.runCutAttempt(source, 3<<20)
		duringCopy, err := source.WriteRecord(t.Context())
		require.NoError(t, errors.Join(err, c.runAttempt(source)))
		control, err := pgdata.ReadControlFile(c.directory)
		require.NoError(t, err)
		require.Greater(t, control.MinRecoveryLSN, duringCopy.LSN)
		command := exec.Command(filepath.Join(source.BinDirectory, "pg_controldata"), c.directory)
		command.Env = []string{"LC_ALL=C"}
		decoded, err := command.Output()
		require.NoError(t, err)
		require.Regexp(t,
			`(?s)in archive recovery.*Minimum recovery ending location: +`+control.MinRecoveryLSN.String()+`\nMin recovery ending loc's timeline: +1\n`, string(decoded))
	})
	var rowCount, total, changedCount int
	require.NoError(t, standby.pool.QueryRow(t.Context(), "SELECT count(*), sum(balance), count(*) FILTER (WHERE balance <> 0) FROM accounts").Scan(&rowCount,
		&total, &changedCount))
	require.Equal(t, []int{100000, 0}, []int{rowCount, total})
	require.Positive(t, changedCount)
}

func TestCopyResumesFromAStandbyAndAcrossItsPromotion(t *testing.T) {
	t.Parallel()
	primary := startSource(t)
	successor := startStreamingStandby(primary)
	copied := startCopy(primary, func(c *copier) {
		c.runCutAttempt(primary, 3<<20)
		primary.executeSQL(updateSQL, "CHECKPOINT")
		successor.waitForReplay(primary)
		c.runCutAttempt(successor, 1<<20)
		successor.executeSQL("SELECT pg_promote()", updateSQL)
		require.NoError(t, c.runAttempt(successor))
		require.Equal(t, 1, c.startCount)
	})
	require.Equal(t, successor.describeData(), copied.describeData())
}

func TestCopyStartsAgainIfItCannotBeResumed(t *testing.T) {
	for name, invalidate := range map[string]func(c *copier, source *testServer) *testServer{
		"it holds writes that the new primary lacks": func(c *copier, source *testServer) *testServer {
			successor := startStreamingStandby(source)
			successor.executeSQL("SELECT pg_promote()", "CREATE TABLE after_promotion ()")
			source.executeSQL(updateSQL, "CHECKPOINT")
			c.runCutAttempt(source, 1<<20)
			return successor
		},
		"a copied file is gone": func(c *copier, source *testServer) *testServer {
			require.NoError(c.t, os.Remove(filepath.Join(c.directory, "base", "1", "1259")))
			return source
		},
		"its WAL is gone": func(c *copier, source *testServer) *testServer {
			require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, walDirectoryName)))
			return source
		},
		"the source has removed WAL": func(c *copier, source *testServer) *testServer {
			require.NoError(c.t, os.Remove(filepath.Join(source.GetDataDirectory(), walDirectoryName, source.switchSegment())))
			require.ErrorIs(c.t, c.runAttempt(source), ErrWALRemoved)
			return source
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startSource(t)
			copied := startCopy(source, func(c *copier) {
				c.runCutAttempt(source, 3<<20)
				source = invalidate(c, source)
				require.NoError(t, c.runAttempt(source))
				require.Equal(t, 2, c.startCount)
			})
			require.Equal(t, source.describeData(), copied.describeData())
		})
	}
}

// switchSegment completes the current segment, checkpoints after it, and returns its name.
func (s *testServer) switchSegment() (name string) {
	s.executeSQL(updateSQL)
	require.NoError(s.t, s.pool.QueryRow(s.t.Context(), "SELECT pg_walfile_name(pg_switch_wal())").Scan(&name))
	s.executeSQL(updateSQL, "CHECKPOINT")
	return name
}

func TestSourceWithoutFullPageWritesIsRefused(t *testing.T) {
	t.Parallel()
	c := &copier{t: t, directory: filepath.Join(t.TempDir(), "data")}
	require.ErrorContains(t, c.runAttempt(startSource(t, "full_page_writes=off")), "full_page_writes is off")
}

func TestCopyStartsAgainAfterADatabaseWasCopiedByFile(t *testing.T) {
	t.Parallel()
	primary := startSource(t)
	connectTo := func(server *testServer, database string) *testServer {
		other := *server.Postgres
		other.URL += "&dbname=" + database
		return connectServer(t, &other)
	}
	primary.executeSQL("CREATE DATABASE ledger")
	template := connectTo(primary, "ledger")
	template.executeSQL("CREATE TABLE entries AS SELECT generate_series(1, 500)", "CHECKPOINT")
	template.pool.Reset()
	// The last restartpoint of a standby precedes the statement, also when the second copy starts.
	source := startStreamingStandby(primary)
	copied := startCopy(source, func(c *copier) {
		c.runCutAttempt(source, 1<<20)
		primary.executeSQL("CREATE DATABASE archived TEMPLATE ledger STRATEGY FILE_COPY")
		template.executeSQL("TRUNCATE entries")
		source.waitForReplay(primary)
		if err := c.runAttempt(source); err != nil {
			c.reason = err.Error()
			require.NoError(t, c.runAttempt(source))
		}
	})
	var rowCount int
	require.NoError(t, connectTo(copied, "archived").pool.QueryRow(t.Context(), "SELECT count(*) FROM entries").Scan(&rowCount))
	require.Equal(t, 500, rowCount)
}

func TestCopyHasTheLastSegmentOfATimelineThatEndsInItsWAL(t *testing.T) {
	t.Parallel()
	primary := startSource(t)
	successor := startStreamingStandby(primary)
	startCopy(primary, func(c *copier) {
		c.runCutAttempt(primary, 1<<20)
		primary.executeSQL(updateSQL, "CHECKPOINT")
		successor.waitForReplay(primary)
		successor.executeSQL("SELECT pg_promote()")
		require.NoError(t, c.runAttempt(successor))
		source, sourceError := successor.ReadLog(t.Context())
		log, logError := pgdata.OpenLog(c.directory)
		control, err := pgdata.ReadControlFile(c.directory)
		require.NoError(t, errors.Join(sourceError, logError, err))
		reader := log.NewReader(1)
		defer reader.Close()
		require.Equal(t, source.History[0].LSN, reader.SkipRecords(control.RedoLSN))
	})
}

func TestACopyGetsValidChecksumsFromAServerWithoutThem(t *testing.T) {
	t.Parallel()
	primary := startSource(t)
	source := startCopy(primary, func(c *copier) {
		require.NoError(t, c.runAttempt(primary))
		control, err := pgdata.ReadControlFile(c.directory)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(c.directory, pgdata.ControlFilePath), control.WithChecksums(false).BuildFile(), 0o600))
	}, fmt.Sprintf("primary_conninfo=host=%s port=%d user=%s", primary.Directory, primary.Port, primary.User))
	primary.executeSQL(updateSQL, "CHECKPOINT")
	source.waitForReplay(primary)
	source.executeSQL("CHECKPOINT")
	for _, first := range []*testServer{source, primary} {
		copied := startCopy(source, func(c *copier) {
			c.addsChecksums = true
			c.runCutAttempt(first, 1<<20)
			require.NoError(t, c.runAttempt(source))
		})
		copied.executeSQL("DO $$ BEGIN ASSERT current_setting('data_checksums')::bool; END $$")
		require.Equal(t, source.describeData(), copied.describeData())
	}
}
