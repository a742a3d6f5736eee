package session

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// readOnlyParameter ends a startup packet. Unlike a SET, it outlasts RESET ALL.
const readOnlyParameter = "default_transaction_read_only\x00on\x00\x00"

// repeatableReadPattern matches a single statement that selects that isolation level for the current transaction.
var repeatableReadPattern = regexp.MustCompile(`(?i)^\s*(BEGIN|START|SET\s+TRANSACTION)\s[\w\s,]*REPEATABLE\s+READ[\w\s,]*;?\s*\x00?$`)

var isolationPattern = regexp.MustCompile(`(?i)isolation`)

var (
	// transactionEndPattern matches a keyword of each statement that can have the tag ROLLBACK, wherever a statement may start.
	transactionEndPattern    = regexp.MustCompile(`(?i)(^|[;/]|--.*)[\s\v]*(rollback|abort|commit|end|prepare|execute)\b`)
	savepointRollbackPattern = regexp.MustCompile(`(?i)rollback\s+((work|transaction)\s+)?to\b`)
)

// ReaderDriver is the Driver of a read-only address.
type ReaderDriver struct {
	*Driver
	// CheckLag fails unless a snapshot that the server takes now is recent enough.
	CheckLag func() error
	// Dumps is nil except on a read replica.
	Dumps *DumpReservation
}

// readerSession rejects each request that could take a snapshot beyond the lag limit. A running statement and a REPEATABLE READ
// transaction have theirs, so they finish although they may delay the replay themselves.
type readerSession struct {
	*Session
	dumps        *DumpReservation
	yieldsToDump atomic.Bool
	checkLag     func() error
	lagError     error
	// pendingLagError is set while a request that was sent beyond the limit is unanswered.
	pendingLagError error
	// mayEndTransaction is false while the tag ROLLBACK can only be that of a savepoint.
	mayEndTransaction bool

	isRepeatableRead, hasFixedSnapshot bool
	tagFramer                          pgwire.Framer
	tag                                []byte
}

// NewSession implements driver.Driver.
func (d ReaderDriver) NewSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (driver.Session, error) {
	created, err := d.Driver.NewSession(ctx, endpoints, encodedState)
	if err != nil {
		return nil, err
	}
	return &readerSession{Session: created.(*Session), dumps: d.Dumps, checkLag: d.CheckLag}, nil
}

// Connect keeps the session read-only on a detached primary too.
func (s *readerSession) Connect(dial driver.Dialer) (io.ReadWriter, error) {
	if err := s.dumps.admitSession(s); err != nil {
		return nil, err
	}
	if packet := s.state.StartupPacket; !bytes.HasSuffix(packet, []byte("\x00"+readOnlyParameter)) {
		s.state.StartupPacket = slices.Concat(packet[:len(packet)-1], []byte(readOnlyParameter))
		binary.BigEndian.PutUint32(s.state.StartupPacket, uint32(len(s.state.StartupPacket)))
	}
	server, err := s.Session.Connect(dial)
	if latest := s.driver.latestProcess.Load(); err == nil && s.dumps != nil && latest != nil {
		s.driver.startProbe(latest.postmasterPID, latest.database) // A dump waits only briefly for the captures of the other readers.
	}
	return server, err
}

// YieldsToDump implements driver.StandbyReader.
func (s *readerSession) YieldsToDump() bool { return s.yieldsToDump.Load() }

// CanLogInAgain implements driver.StandbyReader.
func (s *readerSession) CanLogInAgain() bool {
	defer func(wasVerified bool) { s.isVerified = wasVerified }(s.isVerified)
	s.isVerified = false
	return s.verifyLogin() == nil
}

// IsWaitingForLock implements driver.StandbyReader. It reads the process title, since a query could wait for the same lock.
func (s *readerSession) IsWaitingForLock() bool {
	title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", binary.BigEndian.Uint32(s.process.key))) // A process that has ended waits for nothing.
	return bytes.HasSuffix(bytes.TrimRight(title, " \x00"), []byte(" waiting"))
}

// AdoptServer is subject to a dump as Connect is, unless the session cannot leave this server.
func (s *readerSession) AdoptServer(placeholder driver.Preparer) error {
	if err := s.dumps.admitSession(s); err != nil && !s.NeedsReservation() {
		return err
	}
	return s.Session.AdoptServer(placeholder.(*readerSession).Session)
}

func (s *readerSession) ScanRequest(input []byte) (consumedCount int, output []byte, err error) {
	isAtBoundary := s.requests.IsAtBoundary()
	switch {
	case !isAtBoundary:
	case s.hasFixedSnapshot:
		s.pendingLagError = cmp.Or(s.pendingLagError, s.checkLag())
	default:
		s.lagError = s.checkLag()
	}
	if s.lagError != nil {
		return 0, nil, s.lagError
	}
	s.mayEndTransaction = s.mayEndTransaction && !s.IsIdle()
	consumedCount, output, err = s.Session.ScanRequest(input)
	switch {
	case consumedCount == 0:
	case !isAtBoundary || !s.requests.IsAtBoundary():
		s.isRepeatableRead, s.mayEndTransaction = s.hasFixedSnapshot, true
	case input[0] == pgwire.RequestQuery:
		s.observeStatements(input[pgwire.HeaderSize:consumedCount])
	case input[0] == pgwire.RequestBind && s.bound != nil:
		s.observeStatements([]byte(s.bound.Text))
	}
	return consumedCount, output, err
}

func (s *readerSession) observeStatements(text []byte) {
	s.mayEndTransaction = s.mayEndTransaction || s.isRepeatableRead && transactionEndPattern.Match(savepointRollbackPattern.ReplaceAll(text, nil))
	if !s.hasFixedSnapshot {
		s.observeIsolation(text)
	}
}

// observeIsolation takes a statement that precedes the transaction's snapshot, and so can still change its level.
func (s *readerSession) observeIsolation(text []byte) {
	s.isRepeatableRead = repeatableReadPattern.Match(text) || s.isRepeatableRead && !isolationPattern.Match(text)
}

func (s *readerSession) ScanReplies(input []byte) (revealsData bool, err error) {
	for rest := input; len(rest) > 0; {
		consumedCount, part, err := s.tagFramer.ScanFragment(rest)
		if err != nil {
			return true, err
		}
		rest = rest[consumedCount:]
		// The request has ended its transaction, and goes on with a new snapshot.
		if s.pendingLagError != nil && !s.hasFixedSnapshot && part.Kind != pgwire.ReplyReadyForQuery && part.Kind != pgwire.ReplyParameterStatus {
			return true, s.pendingLagError
		}
		if part.Kind == pgwire.ReplyCommandComplete || part.Kind == pgwire.ReplyReadyForQuery {
			s.tag = append(s.tag, part.Body...)
		}
		if part.IsLast && len(s.tag) > 0 {
			s.observeTag(string(bytes.TrimRight(s.tag, " 0123456789\x00")))
			s.tag = s.tag[:0]
		}
	}
	revealsData, err = s.Session.ScanReplies(input)
	if len(s.pipeline.pending) == 0 {
		s.pendingLagError = nil
	}
	return revealsData, err
}

// observeTag takes the name of a completed command, or the status of a ReadyForQuery.
func (s *readerSession) observeTag(tag string) {
	switch tag {
	case "SELECT", "COPY", "DECLARE CURSOR":
		s.hasFixedSnapshot = s.isRepeatableRead
	case "ROLLBACK":
		if s.mayEndTransaction || !s.hasFixedSnapshot {
			s.isRepeatableRead, s.hasFixedSnapshot = false, false
		}
	case "COMMIT", "I":
		s.isRepeatableRead, s.hasFixedSnapshot = false, false
	}
}

func (s *readerSession) EncodeRequestError(message string) []byte {
	if s.lagError != nil {
		return s.EncodeError(message)
	}
	return s.Session.EncodeRequestError(message)
}
