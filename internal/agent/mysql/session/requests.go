package session

import (
	"errors"
	"slices"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// commandSleep makes the server answer with "Unknown command".
	commandSleep = 0
	// maxRetainedSize is the largest buffer that an idle session keeps.
	maxRetainedSize = 64 << 10
)

var errTypesLost = errors.New("the request is too large to add the parameter types that the new primary lacks; prepare the statement again")

// packetAssembler joins the parts of one packet.
type packetAssembler struct{ partial []byte }

// takePacket consumes input up to the end of a packet. It returns that packet, which is valid until the next call, once it is complete.
func (a *packetAssembler) takePacket(input []byte) (consumedCount int, packet []byte) {
	if len(a.partial) == 0 && len(input) >= mysqlwire.HeaderSize {
		if size := mysqlwire.HeaderSize + mysqlwire.GetPayloadSize(input); len(input) >= size {
			return size, input[:size]
		}
	}
	consumedCount = min(len(input), max(0, mysqlwire.HeaderSize-len(a.partial)))
	if a.partial = append(a.partial, input[:consumedCount]...); len(a.partial) < mysqlwire.HeaderSize {
		return consumedCount, nil
	}
	size := mysqlwire.HeaderSize + mysqlwire.GetPayloadSize(a.partial)
	count := min(len(input)-consumedCount, size-len(a.partial))
	if a.partial = append(a.partial, input[consumedCount:][:count]...); len(a.partial) == size {
		packet, a.partial = a.partial, nil
	}
	return consumedCount + count, packet
}

// requestScanner is the position in a client's requests.
type requestScanner struct {
	packetAssembler
	// isContinued is set after a packet of mysqlwire.MaxPacketSize, and isUploading until the end of the file of LOAD DATA LOCAL.
	isContinued, isUploading bool
	output                   []byte
}

func (r *requestScanner) isIncomplete() bool {
	return len(r.partial) > 0 || r.isContinued || r.isUploading
}

// ScanRequest implements driver.Session.
func (s *Session) ScanRequest(input []byte) (consumedCount int, output []byte, err error) {
	r := &s.requests
	if s.replies.phase != phaseNone && (!r.isIncomplete() || s.replies.isHidden) {
		return 0, nil, driver.ErrReplyPending
	}
	if s.scriptErr != nil {
		r.partial = nil
		return 0, nil, s.scriptErr
	}
	earlierPart := r.partial
	consumedCount, packet := r.takePacket(input)
	if packet == nil {
		return consumedCount, nil, nil
	}
	payload, wasContinued := packet[mysqlwire.HeaderSize:], r.isContinued
	switch r.isContinued = len(payload) == mysqlwire.MaxPacketSize; {
	case wasContinued:
		return consumedCount, packet, nil
	case r.isUploading:
		r.isUploading = len(payload) > 0
		return consumedCount, packet, nil
	case len(payload) == 0:
		s.beginReply(commandSleep, phaseResult)
		return consumedCount, packet, nil
	}
	if p := s.buildPrelude(payload); len(p.steps) > 0 {
		r.partial, r.isContinued = earlierPart, false
		return 0, s.beginScript(&p), driver.ErrReplyPending
	}
	if output, err = s.beginCommand(packet); err != nil {
		r.isContinued, s.replies.phase = false, phaseNone
	} else if s.status&mysqlwire.StatusInTransaction != 0 && len(payload) <= maxRetainedSize {
		s.predictMarker(s.findRequestText(payload))
	}
	return consumedCount, output, err
}

// buildPrelude returns the requests of the gate that must complete before the one with payload.
func (s *Session) buildPrelude(payload []byte) (p script) {
	command := payload[0]
	isPreparation := command == mysqlwire.CommandPrepare
	switch unprepared := s.findUnprepared(payload); {
	case command == mysqlwire.CommandQuit, command == mysqlwire.CommandCloseStatement:
	case s.state.IsDisturbed:
		s.addDiagnosticsRestore(&p)
	case unprepared != nil:
		s.addLatePreparation(&p, unprepared)
	// After an error, the trackers keep their changes until an OK packet, which a client that uses EOF packets may never get.
	case s.isUncertain && (isPreparation || s.state.Startup.Login.Capabilities&mysqlwire.ClientDeprecateEOF == 0):
		p.addStatusProbe()
	case len(s.unknownNames) == 0:
	// The report is invisible while ROW_COUNT() is 0, as it is after SET NAMES.
	case isPreparation, command == mysqlwire.CommandQuery && s.rowCount == 0 && !s.readsConditions(string(payload[1:])):
		if len(s.unknownNames) > 1 {
			p.addAssignments(formatAssignments(trackers)...)
		}
		if p.addContextReport(s.unknownNames); s.rowCount == -1 {
			p.addRowCount(-1)
		}
		s.unknownNames, s.lacksRowCount = nil, s.lacksRowCount || s.rowCount > 0
	}
	if len(p.steps) == 0 {
		s.addMarker(&p, payload)
	}
	return p
}

// copyPacket returns a packet that may be changed.
func (r *requestScanner) copyPacket(packet []byte) []byte {
	if len(packet) > maxRetainedSize {
		return slices.Clone(packet)
	}
	r.output = append(r.output[:0], packet...)
	return r.output
}

// beginCommand returns what the server is sent for the first packet of a request.
func (s *Session) beginCommand(packet []byte) ([]byte, error) {
	payload := packet[mysqlwire.HeaderSize:]
	command := payload[0]
	if isStatementCommand(command) {
		return s.beginStatementCommand(s.requests.copyPacket(packet))
	}
	switch command {
	case mysqlwire.CommandQuery:
		return s.beginQuery(packet)
	case mysqlwire.CommandPrepare:
		s.beginReply(command, phasePrepared)
		prepared := &statement{Context: s.state.Context, settings: s.settings}
		packet, prepared.observer = s.rewriteRequest(packet)
		s.replies.statement, prepared.Text = prepared, string(packet[mysqlwire.HeaderSize+1:])
		s.hasUnrecordedStatement = s.hasUnrecordedStatement || s.requests.isContinued
		s.observeConnectionID(payload[1:])
	case mysqlwire.CommandFieldList:
		s.beginReply(command, phaseRows)
	case mysqlwire.CommandStatistics:
		s.beginReply(command, phaseDefinitions)
		s.replies.remainingCount = 1
	case mysqlwire.CommandSetOption:
		s.beginReply(command, phaseResult)
		s.observeOption(string(payload[1:]))
	case mysqlwire.CommandQuit, mysqlwire.CommandInitDB, mysqlwire.CommandPing, mysqlwire.CommandDebug, mysqlwire.CommandResetConnection:
		s.beginReply(command, phaseResult)
	default:
		// A change of the user would bypass the check of the client's address, and a dump has no end.
		s.beginReply(commandSleep, phaseResult)
		packet = s.requests.copyPacket(packet)
		packet[mysqlwire.HeaderSize] = commandSleep
	}
	return packet, nil
}

func (s *Session) beginQuery(packet []byte) (_ []byte, err error) {
	s.beginReply(mysqlwire.CommandQuery, phaseResult)
	text := packet[mysqlwire.HeaderSize+1:]
	s.predictSavepoint(text)
	s.predictDiagnostics(text)
	s.observeConnectionID(text)
	if s.lacksRowCount || s.lacksConditions {
		if packet, err = s.supplyDiagnostics(packet); err != nil {
			return nil, err
		}
	}
	packet, s.replies.observer = s.rewriteRequest(s.translateKill(packet))
	return packet, nil
}

// rewriteRequest applies Driver.RewriteRequest.
func (s *Session) rewriteRequest(packet []byte) (_ []byte, observer ReplyObserver) {
	if s.driver.RewriteRequest == nil || s.requests.isContinued {
		return packet, observer
	}
	rewritten, observer := s.driver.RewriteRequest(packet[mysqlwire.HeaderSize+1:], s.state.Context.Schema, s.getMode())
	if rewritten != nil {
		packet = mysqlwire.AppendCommand(nil, packet[mysqlwire.HeaderSize], string(rewritten))
	}
	return packet, observer
}

func (s *Session) observeOption(option string) {
	switch capabilities := &s.state.Startup.Login.Capabilities; option {
	case "\x00\x00":
		*capabilities |= mysqlwire.ClientMultiStatements
	case "\x01\x00":
		*capabilities &^= mysqlwire.ClientMultiStatements
	}
}
