package gate_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/resp"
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

func TestKnownBugAReceiverOfInvalidationsMovesWithAnotherID(t *testing.T) {
	f := startRedisFixture(t)
	receiver := f.connect(redis.Options{Protocol: 3})
	id, err := receiver.ClientID(t.Context()).Result()
	require.NoError(t, err)
	require.NoError(t, f.connect(redis.Options{}).Do(t.Context(), "CLIENT", "TRACKING", "ON", "REDIRECT", id).Err())
	f.handOff()
	movedID, err := receiver.ClientID(t.Context()).Result()
	knownbug.Expect(t, "D60", err == nil && movedID != id, "the receiver stays open, and its ID has changed")
}

func TestKnownBugALargeAbandonedPipelineStartsAfterACut(t *testing.T) {
	f := startRedisFixture(t)
	command := resp.EncodeCommand("SET", "key", strings.Repeat("v", 64<<10))
	// On a slow host a write can time out before the buffers are full, and the close then arrives.
	for deadline := time.Now().Add(testTimeout); f.countKeys() == 0 && time.Now().Before(deadline); {
		abandoning := f.dial(f.getAddress())
		f.exchange(abandoning, "PING\r\n", "+PONG\r\n")
		f.requestCut.Lock()
		var err error
		for err == nil {
			_ = abandoning.SetWriteDeadline(time.Now().Add(detectedCutDuration))
			_, err = abandoning.Write(command)
		}
		_ = abandoning.Close()
		time.Sleep(detectedCutDuration)
		f.requestCut.Unlock()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 0 }, testTimeout, time.Millisecond)
	}
	knownbug.Expect(t, "W44", f.countKeys() > 0, "a write starts after its client has closed the connection")
}

func TestKnownBugATimeConstantChangesAtAHandoff(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	const prepare = "PREPARE sql AS SELECT extract(epoch FROM timestamptz '2027-01-01 00:00')::text"
	const setLocal = "SET LOCAL TIME ZONE 'Asia/Tokyo'"
	changesAtHandoff := func(statements ...string) bool {
		connection := f.connect(statements...)
		expected := f.queryText(connection, "EXECUTE sql")
		f.handOff()
		results, err := connection.PgConn().Exec(t.Context(), "EXECUTE sql").ReadAll()
		return err == nil && string(results[0].Rows[0][0]) != expected
	}
	knownbug.Expect(t, "W46", changesAtHandoff(prepare, "BEGIN; "+setLocal+"; SET search_path = pg_catalog; EXECUTE sql; COMMIT"),
		"a constant that the server has evaluated again returns to the value of its Parse")
	knownbug.Expect(t, "W47", changesAtHandoff("UPDATE pg_settings SET setting = 'Asia/Tokyo' WHERE name = 'TimeZone'; "+prepare+"; RESET TIME ZONE"),
		"a constant is restored under a TimeZone that its Parse did not have")
}
