package gate_test

import (
	"fmt"
	"testing"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// BenchmarkActiveSessionTransfer is BenchmarkPostgresSessionTransfer for many sessions that run a request after their preparation.
func BenchmarkActiveSessionTransfer(b *testing.B) {
	const sessionCount = 300
	server := testserver.StartPostgres(b, "max_connections=1000")
	startPostgresFixture(b, server).connectDirectly("CREATE TABLE items (id int PRIMARY KEY, name text)")
	for _, isPrepared := range []bool{false, true} {
		b.Run(fmt.Sprint("prepared=", isPrepared), func(b *testing.B) {
			measureSessionTransfer(b, startPostgresFixture(b, server), sessionCount, isPrepared, "SELECT random()")
		})
	}
	b.Run("unreadable memory", func(b *testing.B) {
		measureSessionTransfer(b, startUnreadableFixture(b, server), sessionCount, true, "SELECT random()")
	})
	for name, deletion := range map[string]string{"dense": "false", "gaps": "id % 3 = 0"} {
		b.Run("temporary table/"+name, func(b *testing.B) {
			measureSessionTransfer(b, startPostgresFixture(b, server), 1, true,
				"DISCARD TEMP; CREATE TEMP TABLE numbers AS SELECT generate_series(1, 50000) AS id; DELETE FROM numbers WHERE "+deletion)
		})
	}
}
