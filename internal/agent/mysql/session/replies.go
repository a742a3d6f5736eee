package session

import (
	"cmp"
	"encoding/binary"
	"errors"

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

// replyScanner is the position in a server's replies.
type replyScanner struct {
	packetAssembler
	command        byte
	phase          replyPhase
	remainingCount int
	// statement is that of the command, if it has one.
	statement *statement
	// isHidden is set for a request of the gate.
	isHidden       bool
	isContinued    bool
	confirmsCommit bool
	output         []byte
}

func (r *replyScanner) begin(command byte, phase replyPhase) {
	r.command, r.phase, r.statement, r.isHidden = command, phase, nil, false
}

// ScanReplies implements driver.Session.
func (s *Session) ScanReplies(input []byte) (revealsData bool, err error) {
	r := &s.replies
	if r.output = r.output[:0]; cap(r.output) > 4*maxRetainedSize {
		r.output = nil
	}
	// A driver that checks its connection must not wait for other sessions' commits.
	revealsData = r.command != mysqlwire.CommandPing
	for len(input) > 0 && err == nil {
		size, packet := r.takePacket(input)
		if input = input[size:]; packet == nil {
			continue
		}
		start, isHidden, wasContinued := len(r.output), r.isHidden, r.isContinued
		r.output, r.isContinued = append(r.output, packet...), len(packet) == mysqlwire.HeaderSize+mysqlwire.MaxPacketSize
		if !wasContinued && len(packet) > mysqlwire.HeaderSize {
			var payload []byte
			payload, err = s.observeMessage(r.output[start+mysqlwire.HeaderSize:])
			r.output = r.output[:start+mysqlwire.HeaderSize+len(payload)]
			r.output[start], r.output[start+1], r.output[start+2] = byte(len(payload)), byte(len(payload)>>8), byte(len(payload)>>16)
		}
		if final, isFinal := errors.AsType[*gatewire.FinalReplyError](err); isFinal {
			refusal := mysqlwire.Error{Code: mysqlwire.CodeNotSupported, State: "42000", Message: final.Reason}
			r.output = append(r.output[:start], refusal.Encode(packet[3])...)
			final.Reply = r.output
		} else if isHidden {
			r.output = r.output[:start]
		}
	}
	return revealsData, err
}

// TakeRewrittenReplies implements driver.ReplyRewriter.
func (s *Session) TakeRewrittenReplies([]byte) []byte { return s.replies.output }

// TakeCommitConfirmation implements driver.CommitReporter.
func (s *Session) TakeCommitConfirmation() (confirmsCommit bool) {
	confirmsCommit, s.replies.confirmsCommit = s.replies.confirmsCommit, false
	return confirmsCommit
}

// observeMessage takes the first packet of a message, which it may edit and shorten.
func (s *Session) observeMessage(payload []byte) ([]byte, error) {
	r, usesLegacyEOF := &s.replies, s.state.Startup.Login.Capabilities&mysqlwire.ClientDeprecateEOF == 0
	isEnd := mysqlwire.IsEndOfRows(payload[0], len(payload))
	switch {
	case payload[0] == mysqlwire.ReplyError:
		s.isUncertain, r.confirmsCommit = true, true
		s.finishReply(true)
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

func (s *Session) finishReply(hasConditions bool) {
	r := &s.replies
	if r.phase != phaseNone && (r.command == mysqlwire.CommandQuery || r.command == mysqlwire.CommandExecute) {
		s.state.HasConditions, s.state.IsDisturbed, s.state.FoundRows = hasConditions, false, ""
	}
	r.phase, r.isHidden = phaseNone, false
}

// finishResult takes the OK or EOF packet that ends one result.
func (s *Session) finishResult(payload []byte, isLegacyEOF bool) ([]byte, error) {
	r := &s.replies
	ok, err := mysqlwire.DecodeOK(payload, isLegacyEOF)
	if err != nil {
		return payload, err
	}
	if r.command == mysqlwire.CommandResetConnection {
		s.state.Statements, s.state.Context = map[uint32]*statement{}, parserContext{Schema: s.state.Context.Schema}
		s.longDataCount, s.hasUnrecordedStatement, s.hasCharacteristics = 0, false, false
	}
	if s.observeOK(ok); s.refusal != "" {
		return payload, &gatewire.FinalReplyError{Reason: "siteshift: " + s.refusal}
	}
	// An EOF packet has no room for the end of the characteristics.
	s.isUncertain = isLegacyEOF && s.hasCharacteristics && ok.Status&mysqlwire.StatusInTransaction == 0
	r.confirmsCommit = r.confirmsCommit || ok.Status&mysqlwire.StatusInTransaction == 0
	if r.statement != nil {
		r.statement.hasCursor = ok.Status&mysqlwire.StatusCursorExists != 0 && ok.Status&mysqlwire.StatusLastRowSent == 0
	}
	if r.phase = phaseResult; ok.Status&mysqlwire.StatusMoreResults == 0 {
		s.finishReply(ok.WarningCount > 0)
	}
	if s.state.Startup.Login.Capabilities&mysqlwire.ClientSessionTrack == 0 {
		payload = ok.RemoveChanges(payload)
	}
	return payload, nil
}

func (s *Session) observeOK(ok mysqlwire.OK) {
	s.status = ok.Status
	for changes := (mysqlwire.Decoder{Rest: ok.Changes}); len(changes.Rest) > 0; {
		kind, entry := changes.ReadInteger(1), mysqlwire.Decoder{Rest: changes.ReadText()}
		switch kind {
		case trackVariable:
			name, value := string(entry.ReadText()), string(entry.ReadText())
			s.refusal = cmp.Or(s.refusal, s.findRefusal(name, value))
			s.state.Context.setVariable(name, value)
		case trackSchema:
			s.state.Context.Schema = string(entry.ReadText())
		case trackCharacteristics:
			s.hasCharacteristics = len(entry.ReadText()) > 0
		}
	}
}

func (c *parserContext) setVariable(name, value string) {
	switch name {
	case "character_set_client":
		c.ClientCharset = value
	case "character_set_connection":
		// SET NAMES does not report the collation. It is the character set's default, unless the statement names one.
		c.Charset, c.Collation = value, ""
	case "collation_connection":
		c.Collation = value
	case "sql_mode":
		c.SQLMode, c.HasSQLMode = value, true
	}
}

// addStatement gives the statement in payload the id that it keeps on every server.
func (s *Session) addStatement(payload []byte, usesLegacyEOF bool) error {
	r := &s.replies
	prepared, err := mysqlwire.DecodePrepared(payload)
	if err != nil {
		return err
	}
	r.statement.serverID, r.statement.ParameterCount = prepared.ID, prepared.ParameterCount
	for s.state.LastStatementID++; s.state.LastStatementID == 0 || s.state.Statements[s.state.LastStatementID] != nil; {
		s.state.LastStatementID++
	}
	s.state.Statements[s.state.LastStatementID] = r.statement
	binary.LittleEndian.PutUint32(payload[1:], s.state.LastStatementID)
	r.phase, r.remainingCount = phaseDefinitions, prepared.ParameterCount+prepared.ColumnCount
	if usesLegacyEOF {
		r.remainingCount += min(prepared.ParameterCount, 1) + min(prepared.ColumnCount, 1)
	}
	if r.remainingCount == 0 {
		r.phase = phaseNone
	}
	return nil
}
