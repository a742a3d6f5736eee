package session

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
	"siteshift.example/siteshift/test/mysql/workload"
)

var seedCount = flag.Uint64("seeds", 16, "the number of sessions of the differential test")

// comparison sends each request directly and through the gate. The two sessions have schemas with equal content.
type comparison struct {
	*testing.T
	direct, gated *testClient
	// statementIDs has both ids of each statement of the workload.
	statementIDs                       map[int][2]uint32
	isAtRisk, mayBlock, mayBeImmovable bool
	history                            []string
}

// testDifferential compares every byte of each reply, with a dry run, an aborted handoff or a move between any two requests.
func (s *testServer) testDifferential(t *testing.T) {
	for _, schema := range []string{"side_a", "side_b"} {
		s.runStatements(t, "CREATE DATABASE "+schema+"; GRANT ALL ON "+schema+".* TO shop; USE "+schema+"; "+strings.Join(workload.SchemaStatements, "; "))
	}
	var requestCount, moveCount, closeCount int
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			for _, schema := range []string{"side_a", "side_b"} {
				s.runStatements(t, "USE "+schema+"; "+workload.ResetStatements)
			}
			random, capabilities := rand.New(rand.NewPCG(seed, 0)), uint32(seed%2*mysqlwire.ClientDeprecateEOF)
			c := &comparison{T: t, statementIDs: map[int][2]uint32{}}
			c.direct, c.gated = s.connectDirectly(t, buildLogin("shop", "side_a", capabilities)), s.connectAs(t, buildLogin("shop", "side_b", capabilities))
			for range 100 {
				if requestCount++; !c.compareRequest(workload.DrawRequest(random)) {
					closeCount++
					break
				}
				if c.interrupt(random.IntN(4)) {
					moveCount++
				}
			}
		})
	}
	t.Logf("%d requests, %d moves, %d closed sessions", requestCount, moveCount, closeCount)
	require.Greater(t, moveCount, requestCount/8)
}

func (c *comparison) interrupt(kind int) (hasMoved bool) {
	var err error
	switch kind {
	case 0:
		err = c.gated.predict()
	case 1:
		_, err = c.gated.capture()
	default:
		err = c.gated.move()
	}
	c.history = append(c.history, fmt.Sprintf("  %s: %v", []string{"dry run", "abort", "move", "move"}[kind], err))
	if immovable, isImmovable := errors.AsType[*gatewire.ImmovableError](err); isImmovable {
		require.True(c, immovable.IsBlocking && c.mayBlock || !immovable.IsBlocking && c.mayBeImmovable, c.formatHistory())
	}
	if kind > 0 && err == nil {
		c.isAtRisk = c.gated.session.Describe().Interruption != ""
	}
	return kind > 1 && err == nil
}

// compareRequest returns false if the gate has closed the session, as it has announced.
func (c *comparison) compareRequest(request workload.Request) bool {
	c.history = append(c.history, fmt.Sprintf("%s %d %q", request.Kind, request.Slot, request.Text))
	c.mayBlock, c.mayBeImmovable = c.mayBlock || request.MayBlock, c.mayBeImmovable || request.IsImmovable
	var replies [2][]byte
	ids := c.statementIDs[request.Slot]
	for index, client := range []*testClient{c.direct, c.gated} {
		var err error
		switch request.Kind {
		case workload.Prepare:
			ids[index], replies[index], err = client.prepare(request.Text)
		case workload.Execute:
			if ids[index] != 0 {
				replies[index], err = client.execute(ids[index], request.Text)
			}
		case workload.Ping:
			replies[index], err = client.exchange(mysqlwire.CommandPing, "")
			// The last field repeats the warning count of whatever statement has run last.
			replies[index] = replies[index][:max(0, len(replies[index])-2)]
		case workload.Reset:
			clear(c.statementIDs)
			ids = [2]uint32{}
			replies[index], err = client.exchange(mysqlwire.CommandResetConnection, "")
		case workload.Escape:
			replies[index], err = client.exchange(mysqlwire.CommandQuery, fmt.Sprintf("SELECT X'%x'", request.Text))
		default:
			replies[index], err = client.exchange(mysqlwire.CommandQuery, request.Text)
		}
		if c.isAtRisk && request.MayBeRejected && (errors.Is(err, errDiagnosticsLost) || errors.Is(err, errSavepointLost)) {
			return false
		}
		require.NoError(c, err, c.formatHistory())
	}
	c.statementIDs[request.Slot] = ids
	expected, actual := replies[0], bytes.ReplaceAll(replies[1], []byte("side_b"), []byte("side_a"))
	if !bytes.Equal(expected, actual) {
		const contextSize = 60
		index := 0
		for index < min(len(expected), len(actual)) && expected[index] == actual[index] {
			index++
		}
		start := max(0, index-contextSize)
		c.Fatalf("the replies differ at byte %d:\ndirect: %.120q\ngate:   %.120q\n%s", index, expected[start:], actual[start:], c.formatHistory())
	}
	return true
}

func (c *comparison) formatHistory() string { return strings.Join(c.history, "\n") }
