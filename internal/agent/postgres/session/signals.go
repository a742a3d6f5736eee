package session

import (
	"bytes"
	"context"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// Some drivers cancel a statement by pg_cancel_backend, with the process ID from their login. A moved session has another process,
// so the gate replaces that argument.

// maxSignalStatementSize keeps the pattern away from ordinary statements.
const maxSignalStatementSize = 128

// signalPattern captures the argument of a statement that signals one process.
var signalPattern = regexp.MustCompile(`(?i)^\s*select\s+(?:pg_catalog\.)?pg_(?:cancel|terminate)_backend\s*\(\s*(\$1|\d+)\s*(?:::|[,)])`)

// movedProcess has the IDs of a session's process at its login, and now.
type movedProcess struct{ loginPID, currentPID int }

// registerMovedProcess follows each connection of a session that has logged in.
func (s *Session) registerMovedProcess() {
	login := serverProcess{key: s.state.CancelKey}
	if _, isRegistered := s.driver.movedProcesses.Swap(s, movedProcess{login.getPID(), s.process.getPID()}); !isRegistered {
		context.AfterFunc(s.ctx, func() { s.driver.movedProcesses.Delete(s) })
	}
}

// translatePID returns 0 unless pid is that of the login of one moved session, and of no process of this server.
func (s *Session) translatePID(pid int) (currentPID int) {
	for _, value := range s.driver.movedProcesses.Range {
		switch process := value.(movedProcess); {
		case process.loginPID != pid:
		case currentPID != 0 && currentPID != process.currentPID:
			return 0
		default:
			currentPID = process.currentPID
		}
	}
	if currentPID == 0 {
		return 0
	}
	postmasterPID, _, err := readProcessStatus(s.process.getPID())
	if parentPID, _, parentErr := readProcessStatus(pid); err != nil || parentErr == nil && parentPID == postmasterPID {
		return 0
	}
	return currentPID
}

// translateSignal returns the replacement of a complete request, or nil.
func (s *Session) translateSignal(request pgwire.Fragment) []byte {
	switch {
	case !request.IsFirst || !request.IsLast || len(request.Body) > maxSignalStatementSize:
	case request.Kind == pgwire.RequestQuery && bytes.Contains(request.Body, []byte("_backend")):
		return s.translateSignalQuery(request.Body)
	case request.Kind == pgwire.RequestBind && s.bound != nil && len(s.bound.Text) <= maxSignalStatementSize && strings.Contains(s.bound.Text, "_backend"):
		return s.translateSignalBind(request.Body)
	}
	return nil
}

func (s *Session) translateSignalQuery(body []byte) []byte {
	match := signalPattern.FindSubmatchIndex(body)
	if match == nil {
		return nil
	}
	translated, isTranslated := s.translateArgument(body[match[2]:match[3]], false)
	if !isTranslated {
		return nil
	}
	return pgwire.AppendMessage(nil, pgwire.RequestQuery, slices.Concat(body[:match[2]], translated, body[match[3]:]))
}

func (s *Session) translateSignalBind(body []byte) []byte {
	var bind pgproto3.Bind
	if match := signalPattern.FindStringSubmatch(s.bound.Text); match == nil || match[1] != "$1" || bind.Decode(body) != nil || len(bind.Parameters) == 0 {
		return nil
	}
	isBinary := len(bind.ParameterFormatCodes) > 0 && bind.ParameterFormatCodes[0] == pgproto3.BinaryFormat
	translated, isTranslated := s.translateArgument(bind.Parameters[0], isBinary)
	if !isTranslated {
		return nil
	}
	bind.Parameters[0] = translated
	encoded, _ := bind.Encode(nil) // Only a message beyond the protocol's limits fails, and is then left unchanged.
	return encoded
}

func (s *Session) translateArgument(value []byte, isBinary bool) (translated []byte, isTranslated bool) {
	if !isBinary {
		pid, _ := strconv.Atoi(string(value))
		currentPID := s.translatePID(pid)
		return []byte(strconv.Itoa(currentPID)), currentPID != 0
	}
	if len(value) != 4 {
		return nil, false
	}
	currentPID := s.translatePID(int(binary.BigEndian.Uint32(value)))
	return binary.BigEndian.AppendUint32(nil, uint32(currentPID)), currentPID != 0
}
