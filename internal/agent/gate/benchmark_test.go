package gate_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// BenchmarkPostgresRoundTrip measures what the proxy and the gate add to a query, without a barrier.
func BenchmarkPostgresRoundTrip(b *testing.B) {
	f := startPostgresFixture(b, testserver.StartPostgres(b))
	for name, connection := range map[string]*pgx.Conn{"direct": f.connectTo(f.server.URL), "proxied": f.connect()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f.queryText(connection, "SELECT $1::text", "value")
			}
		})
	}
}

// BenchmarkPostgresSessionTransfer measures the two parts of the write stall that session transfer
// causes: capturing every session, and restoring every session until its first query has returned.
func BenchmarkPostgresSessionTransfer(b *testing.B) {
	server := testserver.StartPostgres(b)
	startPostgresFixture(b, server).connectDirectly("CREATE TABLE items (id int PRIMARY KEY, name text)")
	const statementCount = 20
	for _, sessionCount := range []int{1, 16, 64} {
		b.Run(fmt.Sprint("sessions=", sessionCount), func(b *testing.B) {
			f := startPostgresFixture(b, server)
			var connections []*pgx.Conn
			for range sessionCount {
				connection := f.connect()
				for index := range statementCount {
					require.NoError(b, f.execute(connection, fmt.Sprintf("SELECT name, %d FROM items WHERE id = $1", index), 1))
				}
				connections = append(connections, connection)
			}
			var captureTimes, restoreTimes []time.Duration
			for b.Loop() {
				started := time.Now()
				f.handOff()
				captured := time.Now()
				var clients sync.WaitGroup
				for _, connection := range connections {
					clients.Go(func() { assert.NoError(b, f.execute(connection, "SELECT")) })
				}
				clients.Wait()
				captureTimes, restoreTimes = append(captureTimes, captured.Sub(started)), append(restoreTimes, time.Since(captured))
			}
			for unit, times := range map[string][]time.Duration{"capture-ms": captureTimes, "restore-ms": restoreTimes} {
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1000, unit)
			}
		})
	}
}
