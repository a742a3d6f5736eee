package gate_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugATransactionWaitsForAHeldOneOfItsClient(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	outer, inner := f.connect("BEGIN"), f.connect()
	f.getPrimary().Hold(f.epoch)
	request := runAsync(func() error { return errors.Join(f.execute(inner, "SELECT"), f.execute(outer, "COMMIT")) })
	err := f.drain(observationTime)
	f.getPrimary().Open(f.epoch)
	require.NoError(t, <-request)
	knownbug.Expect(t, "D57", errors.Is(err, context.DeadlineExceeded), "the drain waits for a transaction that waits for the end of the hold")
}
