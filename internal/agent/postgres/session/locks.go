package session

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// advisoryLock is a session-level lock, which its holder has taken Count times.
type advisoryLock struct {
	Key              int64
	IsPair, IsShared bool
	Count            int
}

// formatCall returns a call of the variant of function for the lock's key and mode.
func (l advisoryLock) formatCall(function string) string {
	if l.IsShared {
		function += "_shared"
	}
	if l.IsPair {
		return fmt.Sprintf("pg_catalog.%s('%d', '%d')", function, int32(l.Key>>32), int32(l.Key))
	}
	return fmt.Sprintf("pg_catalog.%s('%d')", function, l.Key)
}

// captureLocks stores locks in the state. The server does not show how often a lock is held, so the session
// unlocks it until that fails and locks it as often again. A transaction-level lock keeps waiters out meanwhile.
func (s *Session) captureLocks(server io.ReadWriter, locks []advisoryLock) error {
	if s.hasCountedLocks {
		return nil
	}
	var requests batch
	if len(locks) > 0 {
		requests.addQuery(disableTimeoutQuery)
		requests.addQuery(isolateCaptureQuery)
	}
	for _, lock := range locks {
		requests.addQuery("SELECT WHERE " + lock.formatCall("pg_advisory_xact_lock") + " IS NULL")
		requests.addQuery(`WITH RECURSIVE unlocks(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM unlocks WHERE ` + lock.formatCall("pg_advisory_unlock") + `)
			SELECT count(` + lock.formatCall("pg_advisory_lock") + `) FROM generate_series(1, (SELECT max(n) FROM unlocks))`)
	}
	result, err := s.runTransaction(server, &requests)
	if err != nil {
		return fmt.Errorf("count advisory locks: %w", err)
	}
	for index, row := range result.rows {
		locks[index].Count, _ = strconv.Atoi(string(row[0]))
	}
	if !slices.Equal(locks, s.state.Locks) {
		s.encodedState = nil
	}
	s.state.Locks, s.process.locks, s.hasCountedLocks = locks, locks, true
	return nil
}

// applyLocks makes the server process hold the locks of the state from driver.StageReserved on, and none before.
func (s *Session) applyLocks(server io.ReadWriter, stage driver.Stage) error {
	expected := s.state.Locks
	if stage < driver.StageReserved {
		expected = nil
	}
	if slices.Equal(expected, s.process.locks) {
		return nil
	}
	var requests batch
	s.beginRestoreTransaction(&requests)
	requests.addQuery("SELECT WHERE pg_catalog.pg_advisory_unlock_all() IS NULL")
	for _, lock := range expected {
		requests.addQuery("SELECT pg_catalog.bool_and("+lock.formatCall("pg_try_advisory_lock")+") FROM pg_catalog.generate_series(1, $1)", strconv.Itoa(lock.Count))
	}
	result, err := s.runTransaction(server, &requests)
	if slices.ContainsFunc(result.rows, func(row [][]byte) bool { return string(row[0]) != "t" }) {
		return errors.New("another connection to that server holds one of them")
	}
	s.process.locks = expected
	return err
}

var _ driver.LockReleaser = (*Session)(nil)

// EncodeLockRelease implements driver.LockReleaser. An exiting server process keeps its advisory locks until a standby has
// confirmed the drop of its temporary tables, and no standby can while the agent restarts.
func (s *Session) EncodeLockRelease() []byte {
	// The tables come first.
	if len(s.state.Locks) == 0 || len(s.state.Objects) == 0 || !strings.HasPrefix(s.state.Objects[0].Text, "CREATE") {
		return nil
	}
	return pgwire.AppendMessage(nil, pgwire.RequestQuery, []byte("SELECT pg_catalog.pg_advisory_unlock_all()\x00"))
}

// applyChannels makes the server process listen. A standby refuses that.
func (s *Session) applyChannels(server io.ReadWriter) error {
	if slices.Equal(s.state.Channels, s.process.channels) {
		return nil
	}
	var requests batch
	requests.addQuery("UNLISTEN *")
	for _, channel := range s.state.Channels {
		requests.addQuery("LISTEN " + pgx.Identifier{channel}.Sanitize())
	}
	_, err := s.runTransaction(server, &requests)
	s.process.channels = s.state.Channels
	return err
}

// NeedsReservation implements driver.Preparer.
func (s *Session) NeedsReservation() bool {
	return len(s.state.Locks)+len(s.state.Channels)+len(s.state.Notifications) > 0
}

// MayUnblockOthers implements driver.LockHolder. Any session can end a prepared transaction, which keeps its locks until then.
func (s *Session) MayUnblockOthers(input []byte) bool {
	_, request, _ := new(pgwire.Framer).ScanFragment(input)
	switch request.Kind {
	case pgwire.RequestParse:
		_, request.Body, _ = bytes.Cut(request.Body, []byte{0})
	case pgwire.RequestQuery:
	default:
		request.Body = nil
	}
	return s.hasAwaitedLock || sqlscan.EndsPreparedTransaction(request.Body)
}
