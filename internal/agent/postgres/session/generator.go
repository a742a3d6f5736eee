package session

import (
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// The server does not show whether setseed has run, and one state of the generator looks like any other. So the gate draws the
// first values of each server process itself. The generator is unseeded for as long as its state lies on the sequence that they start.

const drawQuery = "SELECT pg_catalog.random(), pg_catalog.random(), pg_catalog.random(), pg_catalog.random()"

var errAdvancedGenerator = errors.New("the session has " + sqlscan.SeededRandom + ", which the check for a handoff has advanced")

// generatorLog follows the generator behind random() in one server process.
type generatorLog struct {
	// firstDraws is zero once unseededState has been recovered from it.
	firstDraws pgdata.GeneratorDraws
	// unseededState is the last one that is known to be unseeded, or zero if the login could not call random().
	unseededState pgdata.GeneratorState
	// memoryState is that of the last read of the memory.
	memoryState pgdata.GeneratorState
	// needsCheck is set if the process may have run a request since the last checkGenerator.
	needsCheck, isSeeded bool
}

// drawValues returns zeros if the server rejects the query, as for a role that may not call random().
func (s *Session) drawValues(server io.ReadWriter) (draws pgdata.GeneratorDraws, err error) {
	var requests batch
	requests.closeInternalStatement()
	s.beginRestoreTransaction(&requests)
	requests.addMessages(&pgproto3.Parse{Name: internalStatement, Query: drawQuery},
		&pgproto3.Bind{PreparedStatement: internalStatement, ResultFormatCodes: []int16{pgx.BinaryFormatCode}}, &pgproto3.Execute{})
	result, err := s.runTransaction(server, &requests)
	if result.err != nil {
		return draws, nil //nolint:nilerr // The session remains usable.
	}
	for _, row := range result.rows {
		for index, value := range row {
			draws[index] = math.Float64frombits(binary.BigEndian.Uint64(value))
		}
	}
	return draws, err
}

// drawFirstValues follows the login. It leaves the sequence to a login trigger that may have seeded the generator.
func (s *Session) drawFirstValues(server io.ReadWriter) (err error) {
	if !s.isChangeStream && !s.usage.MayHaveHiddenState() {
		s.process.generator.firstDraws, err = s.drawValues(server)
	}
	return err
}

// checkGenerator fails if the generator is seeded. Without the memory it has to draw from the client's sequence. It therefore
// follows the search of the current stored code for setseed, and ends a session whose seed that search has missed.
func (s *Session) checkGenerator(server io.ReadWriter, isCodeCurrent bool) error {
	log := &s.process.generator
	switch {
	case log.isSeeded || !log.needsCheck:
	case !s.hasUnreadableMemory && log.memoryState != pgdata.GeneratorState{}:
		log.observeState(log.memoryState)
	case !isCodeCurrent:
		log.getUnseededState() // This keeps its recovery out of the hold.
		return nil
	case log.getUnseededState() != pgdata.GeneratorState{}:
		draws, err := s.drawValues(server)
		if err != nil {
			return err
		} else if draws == (pgdata.GeneratorDraws{}) {
			return newBlockingError("a random number generator that could not be checked")
		}
		state, isFound := log.unseededState.FindDraws(draws)
		if !isFound {
			state, _ = draws.RecoverState()
		}
		if log.observeState(state); log.isSeeded {
			s.requestErr = errAdvancedGenerator
		}
	}
	if log.isSeeded {
		return &gatewire.ImmovableError{Reason: sqlscan.SeededRandom}
	}
	log.needsCheck = false
	return nil
}

func (l *generatorLog) getUnseededState() pgdata.GeneratorState {
	if l.firstDraws != (pgdata.GeneratorDraws{}) {
		l.unseededState, _ = l.firstDraws.RecoverState()
		l.firstDraws = pgdata.GeneratorDraws{}
	}
	return l.unseededState
}

func (l *generatorLog) observeState(current pgdata.GeneratorState) {
	isNearStart := l.firstDraws != pgdata.GeneratorDraws{} && current.FollowsDraws(l.firstDraws)
	l.isSeeded = !isNearStart && !current.IsSuccessorOf(l.getUnseededState())
	l.unseededState, l.firstDraws = current, pgdata.GeneratorDraws{}
}
