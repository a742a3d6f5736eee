package session

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// replyPhase names the next message of a reply.
type replyPhase int

const (
	phaseNone replyPhase = iota
	// phaseResult has an OK packet, a request for a file, or the number of columns.
	phaseResult
	phaseColumns
	// phaseColumnsEnd exists only without mysqlwire.ClientDeprecateEOF.
	phaseColumnsEnd
	phaseRows
	phasePrepared
	// phaseDefinitions ends the reply after remainingCount messages.
	phaseDefinitions
)

// The kinds of entry of the session trackers.
const (
	trackVariable        = 0
	trackSchema          = 1
	trackCharacteristics = 4
)

// errInterrupted ends a session without a reply. The server's own error 1053 can follow a commit, and that of siteshift never does.
var errInterrupted = errors.New("the server is shutting down, and the outcome of the request is unknown")

// replyScanner is the position in a server's replies.
type replyScanner struct {
	packetAssembler
	expectedReply
	// hiddenSteps are the requests of the gate whose replies follow the current one.
	hiddenSteps    []step
	isContinued    bool
	confirmsCommit bool
	output         []byte
}

// expectedReply describes the reply to one request.
type expectedReply struct {
	command        byte
	phase          replyPhase
	remainingCount int
	// statement is that of the command, if it has one.
	statement *statement
	// isHidden is set for a request of the gate. The client is then sent only replacement, if that payload is set.
	isHidden    bool
	replacement []byte
	// observer is a result of Driver.RewriteRequest.
	observer ReplyObserver
	// mayFail is that of a hidden step. predictMarker sets isAssignment for a request that is one SET.
	mayFail, isAssignment bool

	// predictSavepoint and predictDiagnostics set these.
	savepoint                                       savepointState
	endsTransaction, keepsRowCount, keepsConditions bool
	// supplyDiagnostics sets these. addedRows precede the end of the result.
	addedRows [][]byte
	renamings [][2]string
}

func (s *Session) beginReply(command byte, phase replyPhase) {
	s.replies.expectedReply = expectedReply{command: command, phase: phase, savepoint: s.state.Savepoint}
}

// beginHiddenStep takes the next of hiddenSteps, if there is one.
func (r *replyScanner) beginHiddenStep() {
	if r.isHidden = len(r.hiddenSteps) > 0; !r.isHidden {
		return
	}
	next := r.hiddenSteps[0]
	r.hiddenSteps, r.expectedReply = r.hiddenSteps[1:], expectedReply{command: next.command, phase: phaseResult, statement: next.statement, isHidden: true, mayFail: next.mayFail}
	if next.statement != nil {
		r.phase = phasePrepared
	}
}

// ScanReplies implements driver.Session.
func (s *Session) ScanReplies(input []byte) (revealsData bool, err error) {
	r := &s.replies
	if r.output = r.output[:0]; cap(r.output) > 4*maxRetainedSize {
		r.output = nil
	}
	for len(input) > 0 && err == nil {
		size, packet := r.takePacket(input)
		if input = input[size:]; packet == nil {
			continue
		}
		// A driver that checks its connection must not wait for other sessions' commits.
		revealsData = revealsData || r.command != mysqlwire.CommandPing
		if r.observer.ObservePacket != nil && r.phase != phaseNone {
			r.observer.ObservePacket()
		}
		start, isHidden := len(r.output), r.isHidden
		if err = s.scanPacket(packet); err != nil || isHidden {
			r.output = r.output[:start]
		}
		if final, isFinal := errors.AsType[*gatewire.FinalReplyError](err); isFinal {
			refusal := mysqlwire.Error{Code: mysqlwire.CodeNotSupported, State: "42000", Message: final.Reason}
			r.output = append(r.output, refusal.Encode(packet[3])...)
			final.Reply = r.output
		}
		if isHidden && r.phase == phaseNone {
			if r.replacement != nil {
				r.output = mysqlwire.AppendMessage(r.output, 1, r.replacement)
			}
			r.beginHiddenStep()
		}
	}
	return revealsData, err
}

// scanPacket appends what the client is sent for packet to replyScanner.output.
func (s *Session) scanPacket(packet []byte) error {
	r := &s.replies
	start, wasContinued, wasInRows, sequence := len(r.output), r.isContinued, r.phase == phaseRows, packet[3]
	r.output, r.isContinued = append(r.output, packet...), len(packet) == mysqlwire.HeaderSize+mysqlwire.MaxPacketSize
	if wasContinued || len(packet) == mysqlwire.HeaderSize {
		return nil
	}
	payload, err := s.observeMessage(r.output[start+mysqlwire.HeaderSize:])
	if r.output = r.output[:start]; wasInRows && r.phase == phaseNone && r.addedRows != nil {
		payload = slices.Clone(payload)
		for _, row := range r.addedRows {
			r.output, sequence = mysqlwire.AppendMessage(r.output, sequence, row), sequence+1
		}
	}
	size := len(payload)
	r.output = append(append(r.output, byte(size), byte(size>>8), byte(size>>16), sequence), payload...)
	return err
}

// TakeRewrittenReplies implements driver.ReplyRewriter.
func (s *Session) TakeRewrittenReplies([]byte) []byte { return s.replies.output }

// TakeCommitConfirmation implements driver.CommitReporter.
func (s *Session) TakeCommitConfirmation() (confirmsCommit bool) {
	confirmsCommit, s.replies.confirmsCommit = s.replies.confirmsCommit, false
	return confirmsCommit
}

// observeMessage takes the first packet of a message, which it may edit or replace.
func (s *Session) observeMessage(payload []byte) ([]byte, error) {
	r, usesLegacyEOF := &s.replies, s.state.Startup.Login.Capabilities&mysqlwire.ClientDeprecateEOF == 0
	isEnd := mysqlwire.IsEndOfRows(payload[0], len(payload))
	switch {
	case payload[0] == mysqlwire.ReplyError:
		return s.observeError(payload)
	case r.phase == phaseResult && payload[0] == mysqlwire.ReplyOK:
		return s.finishResult(payload, false)
	case isEnd && (r.phase == phaseResult || r.phase == phaseRows):
		return s.finishResult(payload, usesLegacyEOF)
	case r.phase == phaseResult && payload[0] == mysqlwire.ReplyInfile:
		s.requests.isUploading = true
	case r.phase == phaseResult:
		r.phase, r.remainingCount = phaseColumns, int((&mysqlwire.Decoder{Rest: payload}).ReadLength())
	case r.phase == phaseColumns:
		if r.remainingCount--; r.remainingCount == 0 && usesLegacyEOF {
			r.phase = phaseColumnsEnd
		} else if r.remainingCount == 0 {
			r.phase = phaseRows
		}
		if r.renamings != nil {
			return renameColumn(payload, r.renamings), nil
		}
	case r.phase == phaseColumnsEnd:
		if ok, _ := mysqlwire.DecodeOK(payload, true); r.command == mysqlwire.CommandExecute && ok.Status&mysqlwire.StatusCursorExists != 0 {
			return s.finishResult(payload, true)
		}
		r.phase = phaseRows
	case r.phase == phasePrepared:
		return payload, s.addStatement(payload, usesLegacyEOF)
	case r.phase == phaseDefinitions:
		if r.remainingCount--; r.remainingCount == 0 {
			r.phase = phaseNone
		}
	}
	return payload, nil
}

// observeError takes an ERR packet.
func (s *Session) observeError(payload []byte) ([]byte, error) {
	r, failure := &s.replies, mysqlwire.DecodeError(payload)
	switch {
	case failure.Code == mysqlwire.CodeServerShutdown:
		return payload, errInterrupted
	case s.showsLostSavepoint(failure.Code, payload):
		return payload, errSavepointLost
	case r.isHidden && r.statement != nil:
		r.statement.failure = slices.Clone(payload)
	case r.mayFail:
	case r.isHidden:
		s.scriptErr = fmt.Errorf("cannot restore the state of the session: %w", failure)
	default:
		if r.statement != nil && r.statement.failure != nil {
			payload, r.statement.failure = r.statement.failure, nil
		}
		s.isUncertain, r.confirmsCommit, r.keepsConditions = true, true, false
		s.updateSavepoint(true)
		s.updateDiagnostics(-1, true)
	}
	r.phase = phaseNone
	return payload, nil
}

// finishResult takes the OK or EOF packet that ends one result.
func (s *Session) finishResult(payload []byte, isLegacyEOF bool) ([]byte, error) {
	r := &s.replies
	ok, err := mysqlwire.DecodeOK(payload, isLegacyEOF)
	if err != nil {
		return payload, err
	}
	if r.command == mysqlwire.CommandResetConnection {
		s.resetState()
	}
	refusal := s.refusal
	if s.observeOK(ok); r.isHidden {
		s.refusal, r.savepoint = refusal, s.state.Savepoint
	} else if s.refusal = cmp.Or(s.refusal, s.findTableVariableRefusal(ok)); s.refusal != "" {
		return payload, &gatewire.FinalReplyError{Reason: "siteshift: " + s.refusal}
	}
	// An EOF packet has no room for the end of the characteristics.
	s.isUncertain = isLegacyEOF && !r.isHidden && s.hasCharacteristics && ok.Status&mysqlwire.StatusInTransaction == 0
	r.confirmsCommit = r.confirmsCommit || ok.Status&mysqlwire.StatusInTransaction == 0
	if r.statement != nil {
		r.statement.hasCursor = ok.Status&mysqlwire.StatusCursorExists != 0 && ok.Status&mysqlwire.StatusLastRowSent == 0
	}
	if r.phase = phaseResult; ok.Status&mysqlwire.StatusMoreResults == 0 {
		s.finishReply(ok, payload[0] == mysqlwire.ReplyOK)
	}
	if s.state.Startup.Login.Capabilities&mysqlwire.ClientSessionTrack == 0 {
		payload = ok.RemoveChanges(payload)
	}
	return payload, nil
}

// finishReply takes the last packet of a reply without an error.
func (s *Session) finishReply(ok mysqlwire.OK, hasRowCount bool) {
	s.replies.phase = phaseNone
	s.updateSavepoint(false)
	switch {
	case s.replies.isHidden:
	case hasRowCount:
		s.updateDiagnostics(int64(ok.RowCount), ok.WarningCount > 0)
	default:
		s.updateDiagnostics(-1, ok.WarningCount > 0)
	}
}

// resetState follows COM_RESET_CONNECTION, which also gives the trackers their global values.
func (s *Session) resetState() {
	state := &s.state
	state.Statements, state.Context = map[uint32]*statement{}, parserContext{Schema: state.Context.Schema}
	s.server.timeZones.Delete(s.connectionID)
	state.HasSeeds, state.MayLackSavepoint, s.replies.savepoint = false, false, savepointNone
	s.longDataCount, s.hasUnrecordedStatement, s.hasCharacteristics, s.settings, s.unknownNames = 0, false, false, nil, contextNames
}

func (s *Session) observeOK(ok mysqlwire.OK) {
	s.status = ok.Status
	defer s.updateMarker(s.getExpressionVariables(), ok.Status&mysqlwire.StatusInTransaction != 0)
	var hasCharset, hasCollation bool
	for changes := (mysqlwire.Decoder{Rest: ok.Changes}); len(changes.Rest) > 0; {
		kind, entry := changes.ReadInteger(1), mysqlwire.Decoder{Rest: changes.ReadText()}
		switch kind {
		case trackVariable:
			name, value := string(entry.ReadText()), string(entry.ReadText())
			s.refusal = cmp.Or(s.refusal, s.findRefusal(name, value))
			if check := s.replies.observer.CheckAssignment; check != nil && s.replies.phase != phaseNone {
				s.refusal = cmp.Or(s.refusal, check(name))
			}
			s.observeVariable(name, value)
			hasCharset, hasCollation = hasCharset || name == "character_set_connection", hasCollation || name == "collation_connection"
		case trackSchema:
			s.state.Context.Schema = string(entry.ReadText())
		case trackCharacteristics:
			s.hasCharacteristics = len(entry.ReadText()) > 0
		}
	}
	// SET NAMES does not report the collation.
	if hasCharset && !hasCollation {
		if s.state.Context.Collation = ""; len(s.unknownNames) == 0 {
			s.unknownNames = []string{"collation_connection"}
		}
	}
}
