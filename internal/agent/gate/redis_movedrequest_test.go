package gate_test

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestRedisBlockingCommandThatAHandoffHasMovedDoesNotRunAgainAfterALostReply(t *testing.T) {
	f := startRedisFixture(t)
	admin, worker := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.getAddress())
	f.exchange(worker, "PING\r\nBLPOP jobs 0\r\n", "+PONG\r\n")
	f.waitForBlockedClients(admin, 1)
	f.handOff()
	f.waitForBlockedClients(admin, 1)
	barrierReached := make(chan struct{})
	f.setBarrier(func(ctx context.Context) error {
		f.setBarrier(nil)
		close(barrierReached)
		<-ctx.Done()
		return ctx.Err()
	})
	f.replyCut.Lock()
	require.NoError(t, admin.RPush(t.Context(), "jobs", "first", "second").Err())
	<-barrierReached
	for _, connection := range f.gateListeners[f.epoch%2].listConnections() {
		_ = connection.Close()
	}
	f.replyCut.Unlock()
	_, err := io.ReadFull(worker, make([]byte, 1))
	require.Error(t, err, "an unknown outcome is a close")
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Equal(t, []string{"second"}, admin.LRange(t.Context(), "jobs", 0, -1).Val())
}
