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
// causes: from the hold until every session is captured, and from the opening of the next gate until
// every session's held query has returned. The promotion takes no time.
func BenchmarkPostgresSessionTransfer(b *testing.B) {
	server := testserver.StartPostgres(b, "max_connections=200")
	startPostgresFixture(b, server).connectDirectly("CREATE TABLE items (id int PRIMARY KEY, name text)")
	for _, sessionCount := range []int{1, 64} {
		for _, isPrepared := range []bool{false, true} {
			b.Run(fmt.Sprintf("sessions=%d/prepared=%t", sessionCount, isPrepared), func(b *testing.B) {
				measureSessionTransfer(b, startPostgresFixture(b, server), sessionCount, isPrepared)
			})
		}
	}
}

func measureSessionTransfer(b *testing.B, f postgresFixture, sessionCount int, isPrepared bool, lastRequests ...string) {
	const statementCount = 20
	var connections []*pgx.Conn
	for range sessionCount {
		connection := f.connect()
		for index := range statementCount {
			require.NoError(b, f.execute(connection, fmt.Sprintf("SELECT name, %d FROM items WHERE id = $1", index), 1))
		}
		connections = append(connections, connection)
	}
	var captureTimes, resumeTimes []time.Duration
	for b.Loop() {
		if isPrepared {
			f.prepareHandoff(sessionCount)
		}
		for _, connection := range connections {
			for _, request := range lastRequests {
				require.NoError(b, f.execute(connection, request))
			}
		}
		started := time.Now()
		require.NoError(b, f.drain(testTimeout))
		captureTimes = append(captureTimes, time.Since(started))
		f.getPrimary().DetachSessions()
		var clients sync.WaitGroup
		for _, connection := range connections {
			clients.Go(func() { assert.NoError(b, f.execute(connection, "SELECT")) })
		}
		f.beginPromotion()
		opened := time.Now()
		f.getPrimary().Open(f.epoch)
		clients.Wait()
		resumeTimes = append(resumeTimes, time.Since(opened))
	}
	for unit, times := range map[string][]time.Duration{"capture-ms": captureTimes, "resume-ms": resumeTimes} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, unit)
	}
}
