package session

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// A client can know a session by the id of its greeting, or by a CONNECTION_ID() of an earlier server. Each server numbers its
// connections from 1, so another session can have that id now.

const (
	maxConnectionIDCount = 16
	ambiguousKill        = "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1094, MESSAGE_TEXT = " +
		"'siteshift: two sessions have had the id %[1]d; read the current id again, and write it as in KILL %[1]d + 0'"
)

type movedSession struct {
	earlierIDs []uint32
	currentID  uint32
}

func (s *Session) observeConnectionID(text []byte) {
	state := &s.state
	state.HasReadConnectionID = state.HasReadConnectionID || len(text) <= maxRetainedSize && sqltext.ContainsFold(text, "connection_id(")
	if state.HasReadConnectionID && !slices.Contains(state.ConnectionIDs, s.connectionID) {
		state.ConnectionIDs = append(slices.Clone(state.ConnectionIDs[max(0, len(state.ConnectionIDs)+1-maxConnectionIDCount):]), s.connectionID)
	}
}

// registerEarlierIDs follows the arrival of a session, and its login, which an idle one delays. Until then its id is 0, which no thread has.
func (s *Session) registerEarlierIDs() {
	if s.moved != nil {
		s.driver.movedSessions.Delete(s.moved)
	}
	if len(s.state.ConnectionIDs) == 0 {
		return
	}
	moved := &movedSession{earlierIDs: s.state.ConnectionIDs, currentID: s.connectionID}
	s.moved = moved
	s.driver.movedSessions.Store(moved, nil)
	context.AfterFunc(s.ctx, func() { s.driver.movedSessions.Delete(moved) })
}

// listCurrentIDs returns the server's id of each session that a client can mean by id, or nil if that needs no translation.
func (s *Session) listCurrentIDs(id uint32) (currentIDs []uint32) {
	if current, isKnown := s.driver.connectionIDs.Load(id); isKnown {
		return []uint32{current.(uint32)}
	}
	for key := range s.driver.movedSessions.Range {
		if moved := key.(*movedSession); slices.Contains(moved.earlierIDs, id) {
			currentIDs = append(currentIDs, moved.currentID)
		}
	}
	if len(currentIDs) == 0 || slices.Contains(currentIDs, id) {
		return currentIDs
	}
	// Only the agent connects by the socket.
	isTaken := false
	query := fmt.Sprintf("SELECT '', '', '' FROM performance_schema.threads WHERE PROCESSLIST_ID = %d AND NOT CONNECTION_TYPE <=> 'Socket'", id)
	if err := scanRows(s.ctx, s.server.Inspector, query, func(_, _, _ string) { isTaken = true }); err != nil || isTaken {
		return append(currentIDs, id)
	}
	return currentIDs
}

// translateKill replaces each id that follows KILL, and refuses the request if one is ambiguous. The server checks the privilege.
func (s *Session) translateKill(packet []byte) []byte {
	const textOffset = mysqlwire.HeaderSize + 1
	if len(packet) > maxRetainedSize || !sqltext.ContainsFold(packet[textOffset:], "kill") {
		return packet
	}
	text, copiedSize := string(packet[textOffset:]), 0
	var translated strings.Builder
	for statement := range sqltext.Split(text, s.getMode(), 4) {
		for _, token := range statement {
			id, err := strconv.ParseUint(strings.Trim(token.Text, `'"`), 10, 32)
			isSum := slices.ContainsFunc(statement, func(token sqltext.Token) bool { return token.Is("+") })
			if err != nil || !statement.HasPrefix("KILL") || isSum {
				continue
			}
			switch currentIDs := s.listCurrentIDs(uint32(id)); {
			case len(currentIDs) > 1:
				return mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, fmt.Sprintf(ambiguousKill, id))
			case len(currentIDs) == 1:
				fmt.Fprintf(&translated, "%s%-*d", text[copiedSize:token.Offset], len(token.Text), currentIDs[0])
				copiedSize = token.Offset + len(token.Text)
			}
		}
	}
	if copiedSize == 0 {
		return packet
	}
	return mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, translated.String()+text[copiedSize:])
}
