package postgres

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAPromotedServerEndsItsDependenceOnAFileCopy(t *testing.T) {
	t.Parallel()
	source := testserver.StartPostgres(t)
	runOnSource := instancetest.OpenSession(t, newTestEngine(t, source).Instance)
	standby := source.StartCopy(t, func(directory string) { copyBaseBackup(t, source, directory, "-R") }, "checkpoint_timeout=1d", "bgwriter_lru_maxpages=0")
	e := newTestEngine(t, standby)
	runSQL := instancetest.OpenSession(t, e.Instance)
	// The checkpoint of the promotion takes 0.1 s for each of these dirty buffers.
	runOnSource("CREATE DATABASE copied STRATEGY FILE_COPY", "CREATE TABLE public.t AS SELECT generate_series(1, 300000)")
	require.Eventually(t, func() bool { return runSQL().QueryRow(t.Context(), "SELECT FROM public.t").Scan() == nil }, time.Minute, 10*time.Millisecond)
	runSQL("SELECT pg_promote()")
	require.ErrorIs(t, e.checkRestartable(2), pgdata.ErrUnrepeatable)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- e.WatchCommits(ctx, time.Hour) }()
	require.Eventually(t, func() bool { return e.checkRestartable(2) == nil }, time.Minute, 10*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
}
