package session

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
	"siteshift.example/siteshift/test/mysql/workload"
)

// prefixClassifier takes the requests that begin with it.
type prefixClassifier string

func (c prefixClassifier) DrawsOwnKey(text, _ string, _ sqltext.Mode) bool {
	return strings.HasPrefix(text, string(c))
}

func TestStoredProgramsAreNotReadAgainBeforeTheNextSchemaChange(t *testing.T) {
	// A query would panic, since the server has no pool.
	server := &Server{insertReaders: readerCache{classifier: prefixClassifier("INSERT"), names: []string{"reader"}}}
	names, err := server.getInsertReaders(t.Context(), prefixClassifier("INSERT"))
	require.NoError(t, err)
	require.Equal(t, []string{"reader"}, names)
}

// testInsertID compares a direct session on a table without a key with a gated one on a table with the agent's.
func (s *testServer) testInsertID(t *testing.T) {
	s.driver.GetInsertClassifier = func() InsertClassifier { return prefixClassifier("INSERT IGNORE tags") }
	defer func() { s.driver.GetInsertClassifier = nil }()
	for schema, key := range map[string]string{"side_a": "", "side_b": ", my_row_id serial INVISIBLE"} {
		s.runStatements(t, fmt.Sprintf(`CREATE DATABASE IF NOT EXISTS %[1]s; GRANT ALL ON %[1]s.* TO shop;
			CREATE TABLE %[1]s.tagged (id int AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 1000; CREATE TABLE %[1]s.tags (id bigint, tag char(2)%s)`, schema, key))
	}
	prepared := []string{"INSERT IGNORE tags VALUES (LAST_INSERT_ID(), ?)", "SELECT LAST_INSERT_ID(), ?", "SELECT ROW_COUNT(), ?"}
	requests := []workload.Request{
		{Kind: workload.Execute, Slot: 0, Text: "too long"}, {Kind: workload.Execute, Slot: 1}, {Kind: workload.Execute, Slot: 2, MayBeRejected: true}, {Kind: workload.Ping},
		{Text: "SELECT @@warning_count", MayBeRejected: true},
	}
	for _, text := range []string{
		"INSERT tagged VALUES ()", "INSERT IGNORE tags VALUES (LAST_INSERT_ID(), 'a'), (LAST_INSERT_ID(), 'too long')", "INSERT IGNORE tags VALUES (LAST_INSERT_ID(), ROW_COUNT())",
		"INSERT IGNORE tags VALUES (1, 'a'), (2, (SELECT 1 UNION SELECT 2))", "SELECT ROW_COUNT(), LAST_INSERT_ID(), FOUND_ROWS()", "SHOW WARNINGS", "DO LAST_INSERT_ID(7)",
		"SELECT id, tag FROM tags ORDER BY id, tag", "SELECT @@identity", "BEGIN", "COMMIT",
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
		for count := 0; count < 100 && c.compareRequest(requests[random.IntN(len(requests))]); count++ {
			if random.IntN(4) == 0 {
				c.interrupt(random.IntN(3))
			}
		}
		for _, request := range []workload.Request{{Text: "COMMIT"}, {Text: "INSERT IGNORE tags VALUES (1, 'a')"}, {Kind: workload.Reset}, {Text: "SELECT LAST_INSERT_ID()"}} {
			c.compareRequest(request)
		}
	}
}
