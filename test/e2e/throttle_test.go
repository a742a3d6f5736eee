package e2e

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/labtest"
)

func TestAThrottledRollbackEndsAlthoughTheWALExceedsTheLink(t *testing.T) {
	t.Parallel()
	// The writer offers twice the bandwidth, unless its host is too slow for that.
	const bandwidth, rowSize, writeInterval, backlogRowCount = 16 * domain.Mbit, 200_000, 50 * time.Millisecond, 50
	l := startLabWithTable(t)
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), "CREATE TABLE payloads (content bytea)")
	l.MustRunCommand(t, "batch", "advance", "orders", "--to", "100", "--skip-analysis")
	_, err := l.ChangeLink(t.Context(), linkemulator.Change{Bandwidth: bandwidth})
	require.NoError(t, err)
	writer, content := labtest.ConnectPostgres(t, l.GetURL(database, lab.Ridge)), make([]byte, rowSize)
	var writtenCount int
	writeRow := func() error {
		_, _ = rand.Read(content)
		_, err := writer.Exec(t.Context(), "INSERT INTO payloads VALUES ($1)", content)
		writtenCount++
		return err
	}
	for range backlogRowCount {
		require.NoError(t, writeRow())
	}
	ctx, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	writeError := make(chan error, 1)
	go func() {
		var err error
		for err == nil && clock.Sleep(ctx, clock.UntilTick(writeInterval)) == nil {
			err = writeRow()
		}
		writeError <- err
	}()
	result := l.RunCommand(t, "batch", "rollback", "orders", "--throttle-writes")
	stopWriting()
	require.NoError(t, <-writeError)
	result.RequireExitCode(t, exitDone)
	require.Equal(t, writtenCount, queryValue[int](t, connectToPrimary(t, l, lab.North), "SELECT count(*) FROM payloads"))
}
