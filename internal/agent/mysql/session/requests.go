package session

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// commandSleep makes the server answer with "Unknown command".
	commandSleep = 0
	// maxRetainedSize is the largest buffer that an idle session keeps.
	maxRetainedSize = 64 << 10
	maxKillSize     = 64
	// executeHeadSize is that of the command, the statement id, the flags and the iteration count.
	executeHeadSize = 10
)

var (
	// killPattern matches the statement with which a driver cancels a query, with an id of at least mysqlwire.MinClientID.
	killPattern = regexp.MustCompile(`(?i)^\x03\s*KILL\s+(?:QUERY\s+|CONNECTION\s+)?(\d{10})\s*;?\s*$`)
	// foundRowsPattern matches the statement that follows one with SQL_CALC_FOUND_ROWS, and captures the call and its alias.
	foundRowsPattern = regexp.MustCompile(`(?i)^\s*SELECT\s+(FOUND_ROWS\(\))(?:\s+AS\s+(\w+))?\s*;?\s*$`)
	// These match what depends on the previous statement. A false match only closes a session that has just been captured.
	rowCountPattern  = regexp.MustCompile(`(?i)\b(FOUND_ROWS|ROW_COUNT)\s*\(|\bDIAGNOSTICS\b`)
	conditionPattern = regexp.MustCompile(`(?i)\b(WARNINGS|ERRORS|warning_count|error_count)\b`)

	errDiagnosticsLost = errors.New("the previous statement has completed, but a change of the primary, or its preparation, has discarded its row count and warnings")
	errTypesLost       = errors.New("the request is too large to add the parameter types that the new primary lacks; prepare the statement again")
)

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
	if !r.isIncomplete() && s.replies.phase != phaseNone {
		return 0, nil, driver.ErrReplyPending
	}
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
		s.replies.begin(commandSleep, phaseResult)
		return consumedCount, packet, nil
	}
	if output, err = s.beginCommand(packet); err != nil {
		r.isContinued = false
	}
	return consumedCount, output, err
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
	switch command := payload[0]; command {
	case mysqlwire.CommandQuery:
		if s.state.IsDisturbed && s.readsDiagnostics(string(payload[1:])) {
			return s.translateFoundRows(string(payload[1:]))
		}
		s.replies.begin(command, phaseResult)
		if len(payload) <= maxKillSize {
			return s.translateKill(packet), nil
		}
	case mysqlwire.CommandPrepare:
		s.replies.begin(command, phasePrepared)
		s.replies.statement = &statement{Text: string(payload[1:]), Context: s.state.Context}
		s.hasUnrecordedStatement = s.hasUnrecordedStatement || s.requests.isContinued
	case mysqlwire.CommandExecute, mysqlwire.CommandSendLongData, mysqlwire.CommandCloseStatement, mysqlwire.CommandResetStatement, mysqlwire.CommandFetch:
		return s.beginStatementCommand(s.requests.copyPacket(packet))
	case mysqlwire.CommandFieldList:
		s.replies.begin(command, phaseRows)
	case mysqlwire.CommandStatistics:
		s.replies.begin(command, phaseDefinitions)
		s.replies.remainingCount = 1
	case mysqlwire.CommandSetOption:
		s.replies.begin(command, phaseResult)
		s.observeOption(string(payload[1:]))
	case mysqlwire.CommandQuit, mysqlwire.CommandInitDB, mysqlwire.CommandPing, mysqlwire.CommandDebug, mysqlwire.CommandResetConnection:
		s.replies.begin(command, phaseResult)
	default:
		// A change of the user would bypass the check of the client's address, and a dump has no end.
		s.replies.begin(commandSleep, phaseResult)
		packet = s.requests.copyPacket(packet)
		packet[mysqlwire.HeaderSize] = commandSleep
	}
	return packet, nil
}

func (s *Session) observeOption(option string) {
	switch capabilities := &s.state.Startup.Login.Capabilities; option {
	case "\x00\x00":
		*capabilities |= mysqlwire.ClientMultiStatements
	case "\x01\x00":
		*capabilities &^= mysqlwire.ClientMultiStatements
	}
}

func (s *Session) readsDiagnostics(text string) bool {
	return rowCountPattern.MatchString(text) || s.state.HasConditions && conditionPattern.MatchString(text)
}

// translateFoundRows returns a request that selects the captured value, if text selects only FOUND_ROWS().
func (s *Session) translateFoundRows(text string) ([]byte, error) {
	match := foundRowsPattern.FindStringSubmatch(text)
	if match == nil || s.state.FoundRows == "" {
		return nil, errDiagnosticsLost
	}
	s.replies.begin(mysqlwire.CommandQuery, phaseResult)
	return mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, fmt.Sprintf("SELECT %s AS `%s`", s.state.FoundRows, cmp.Or(match[2], match[1]))), nil
}

// translateKill replaces the id that a client has been told. The server checks the privilege.
func (s *Session) translateKill(packet []byte) []byte {
	payload := packet[mysqlwire.HeaderSize:]
	match := killPattern.FindSubmatchIndex(payload)
	if match == nil {
		return packet
	}
	clientID, _ := strconv.ParseUint(string(payload[match[2]:match[3]]), 10, 32)
	id, isKnown := s.driver.connectionIDs.Load(uint32(clientID))
	if !isKnown {
		return packet
	}
	return mysqlwire.AppendMessage(nil, 0, strconv.AppendUint(slices.Clone(payload[:match[2]]), uint64(id.(uint32)), 10))
}

// beginStatementCommand gives packet the server's id of its statement. No statement has the id 0.
func (s *Session) beginStatementCommand(packet []byte) ([]byte, error) {
	payload := packet[mysqlwire.HeaderSize:]
	command, found := payload[0], new(statement)
	var clientID uint32
	if len(payload) >= 5 {
		clientID = binary.LittleEndian.Uint32(payload[1:])
		if known := s.state.Statements[clientID]; known != nil {
			found = known
		}
		binary.LittleEndian.PutUint32(payload[1:], found.serverID)
	}
	if command == mysqlwire.CommandExecute && s.state.IsDisturbed && s.readsDiagnostics(found.Text) {
		return nil, errDiagnosticsLost
	}
	if hasLongData := command == mysqlwire.CommandSendLongData && found.serverID != 0; hasLongData != found.hasLongData && command != mysqlwire.CommandFetch {
		if found.hasLongData = hasLongData; hasLongData {
			s.longDataCount++
		} else {
			s.longDataCount--
		}
	}
	switch command {
	case mysqlwire.CommandSendLongData:
		return packet, nil
	case mysqlwire.CommandCloseStatement:
		delete(s.state.Statements, clientID)
		return packet, nil
	case mysqlwire.CommandFetch:
		s.replies.begin(command, phaseRows)
		s.replies.statement = found
		return packet, nil
	case mysqlwire.CommandExecute:
		var err error
		if packet, err = found.completeTypes(packet); err != nil {
			return nil, err
		}
	}
	s.replies.begin(command, phaseResult)
	s.replies.statement, found.hasCursor = found, false
	return packet, nil
}

// completeTypes remembers the parameter types of a COM_STMT_EXECUTE, or adds those that only an earlier server was sent.
func (p *statement) completeTypes(packet []byte) ([]byte, error) {
	payload := packet[mysqlwire.HeaderSize:]
	flagIndex := executeHeadSize + (p.ParameterCount+7)/8
	switch typesEnd := flagIndex + 1 + 2*p.ParameterCount; {
	case p.ParameterCount == 0 || len(payload) <= flagIndex:
	case payload[flagIndex] != 0 && len(payload) >= typesEnd:
		p.Types, p.hasTypes = append(p.Types[:0], payload[flagIndex+1:typesEnd]...), true
	case payload[flagIndex] != 0 || p.hasTypes || len(p.Types) == 0:
	case len(payload)+len(p.Types) >= mysqlwire.MaxPacketSize:
		return nil, errTypesLost
	default:
		p.hasTypes = true
		return mysqlwire.AppendMessage(nil, 0, slices.Concat(payload[:flagIndex], []byte{1}, p.Types, payload[flagIndex+1:])), nil
	}
	return packet, nil
}
