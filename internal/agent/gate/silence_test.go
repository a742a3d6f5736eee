package gate_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// cuttableListener relays each connection to a second socket, and passes on nothing from that while cut is locked.
type cuttableListener struct {
	net.Listener
	t   testing.TB
	cut *sync.RWMutex
}

type cuttableWriter struct {
	io.Writer
	cut *sync.RWMutex
}

func (l cuttableListener) Accept() (net.Conn, error) {
	proxy, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	inner := listen(l.t)
	defer inner.Close()
	gate, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		return nil, err
	}
	go func() {
		defer gate.Close()
		defer proxy.Close()
		var directions sync.WaitGroup
		defer directions.Wait()
		directions.Go(func() {
			_, _ = io.Copy(cuttableWriter{proxy, l.cut}, gate)
			gatewire.CloseWrite(proxy)
		})
		_, _ = io.Copy(gate, proxy)
		gatewire.CloseWrite(gate)
	}()
	return inner.Accept()
}

func (w cuttableWriter) Write(data []byte) (int, error) {
	w.cut.RLock()
	defer w.cut.RUnlock()
	return w.Writer.Write(data)
}

func TestTransactionsOfAnUnreachableProxyReleaseTheirLocks(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	admin := f.connectDirectly("CREATE TABLE counter AS SELECT 0 AS total")
	idle, locker := f.connect(), f.connect("BEGIN; UPDATE counter SET total = total + 10")
	ctx, cancel := context.WithTimeout(t.Context(), ownership.StallLimit)
	defer cancel()
	f.replyCut.Lock()
	_, err := admin.Exec(ctx, "UPDATE counter SET total = total + 1")
	f.replyCut.Unlock()
	require.NoError(t, err)
	require.Equal(t, "1", f.queryText(idle, "SELECT total::text FROM counter"))
	require.Error(t, f.execute(locker, "COMMIT"))
}

func TestLongTransactionsAndSlowReadersOfALiveProxyContinue(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	open, reader := f.connect("BEGIN"), f.connect()
	output, input := io.Pipe()
	copied := runAsync(func() error {
		defer input.Close()
		_, err := reader.PgConn().CopyTo(t.Context(), input, "COPY (SELECT repeat('x', 999) FROM generate_series(1, 50000)) TO STDOUT")
		return err
	})
	time.Sleep(2 * gatewire.SilenceTimeout)
	size, err := io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.NoError(t, <-copied)
	require.EqualValues(t, 50000*1000, size)
	require.NoError(t, f.execute(open, "COMMIT"))
}
