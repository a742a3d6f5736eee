package session

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
	"siteshift.example/siteshift/test/mysql/workload"
)

// testMarkers compares a direct session with a gated one whose transactions change the variables of a marker.
func (s *testServer) testMarkers(t *testing.T) {
	for _, schema := range []string{"side_a", "side_b"} {
		s.runStatements(t, fmt.Sprintf("CREATE DATABASE IF NOT EXISTS %[1]s; GRANT ALL ON %[1]s.* TO shop; CREATE TABLE %[1]s.tags (id serial, tag char(2))", schema))
	}
	prepared := []string{"SET time_zone = IF(@@time_zone = '+01:00' AND ? = '', '+02:00', '+01:00')", "SELECT LAST_INSERT_ID(), ROW_COUNT(), FOUND_ROWS(), ?"}
	requests := []workload.Request{{Kind: workload.Execute, Slot: 0}, {Kind: workload.Execute, Slot: 1}, {Kind: workload.Ping}}
	for _, text := range []string{
		"SET time_zone = '+09:00'", "SET sql_mode = NO_ZERO_DATE", "SET sql_mode = ANSI_QUOTES, lc_time_names = de_DE", "SET time_zone = 'missing'",
		"INSERT IGNORE tags (tag) VALUES ('a'), ('too long')", "SELECT ROW_COUNT(), FOUND_ROWS()", "SHOW WARNINGS", "SELECT @@warning_count", "SELECT id, tag FROM tags ORDER BY id",
		"BEGIN", "BEGIN", "COMMIT", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE SAVEPOINT a",
	} {
		requests = append(requests, workload.Request{Text: text})
	}
	for seed := range uint64(8) {
		random, capabilities := rand.New(rand.NewPCG(seed, 0)), uint32(seed%2*mysqlwire.ClientDeprecateEOF)
		c := &comparison{T: t, statementIDs: map[int][2]uint32{}}
		c.direct, c.gated = s.connectDirectly(t, buildLogin("shop", "side_a", capabilities)), s.connectAs(t, buildLogin("shop", "side_b", capabilities))
		for slot, text := range prepared {
			c.compareRequest(workload.Request{Kind: workload.Prepare, Slot: slot, Text: text})
		}
		for range 200 {
			c.compareRequest(requests[random.IntN(len(requests))])
		}
		c.compareRequest(workload.Request{Text: "COMMIT"})
		for _, text := range []string{"XA START 'a'", "XA END 'a'", "SET time_zone = '-03:00'", "XA COMMIT 'a' ONE PHASE"} {
			require.Empty(t, c.gated.query(text), "a marker that fails is ignored")
		}
	}
}
