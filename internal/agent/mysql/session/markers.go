package session

import (
	"crypto/rand"
	"encoding/binary"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// A standby evaluates a table's expressions under the time_zone, sql_mode and lc_time_names of the last statement in the binary log, which is
// usually the BEGIN. So after a transaction has changed one, the gate sets a savepoint as a marker. Its event has the last two variables, and its
// name has the time zones before and after it. The server logs it only if the transaction has written.

// markerPrefix keeps a client from giving the standbys a time zone that does not exist.
var markerPrefix = "siteshift " + rand.Text() + " "

// expressionVariables are those that a marker carries.
type expressionVariables struct{ timeZone, sqlMode, locale string }

// markerState belongs to one transaction.
type markerState struct {
	// previousZone is set while a marker is due.
	previousZone string
	hasMarker    bool
	// savepointZones has the time zone of each savepoint of the client, by its name in lower case.
	savepointZones map[string]string
}

// ParseMarker returns the time zones before and after the statement text, or "" unless that is a marker.
func ParseMarker(text string, mode sqltext.Mode) (previousZone, zone string) {
	for tokens := range sqltext.Split(text, mode, 2) {
		if zones, isMarker := strings.CutPrefix(tokens.Get(1).GetName(), markerPrefix); isMarker && tokens.HasPrefix("SAVEPOINT") {
			previousZone, zone, _ = strings.Cut(zones, " ")
		}
		break
	}
	return previousZone, zone
}

// GetTimeZone returns the last one that the server has reported for a connection of the gate, and otherwise "".
func (s *Server) GetTimeZone(connectionID uint32) string {
	stored, _ := s.timeZones.Load(connectionID)
	zone, _ := stored.(string)
	return zone
}

func (s *Session) getExpressionVariables() expressionVariables {
	return expressionVariables{s.settings["time_zone"], s.state.Context.SQLMode, s.settings["lc_time_names"]}
}

// predictMarker takes a request that is about to begin inside a transaction. It ignores one with several statements.
func (s *Session) predictMarker(text string) {
	if strings.Contains(strings.TrimRight(text, "; \n"), ";") {
		return
	}
	var tokens sqltext.Statement
	for token := range sqltext.Scan(text, s.getMode()) {
		if !token.Is(";") {
			tokens = append(tokens, token)
		}
		if !tokens.Get(0).Is("SAVEPOINT", "ROLLBACK") {
			break
		}
	}
	m, name := &s.markers, strings.ToLower(tokens.Get(len(tokens)-1).GetName())
	switch {
	case tokens.HasPrefix("SET"):
		s.replies.isAssignment = true
	case tokens.HasPrefix("SAVEPOINT"):
		if m.savepointZones == nil {
			m.savepointZones = map[string]string{}
		}
		m.savepointZones[strings.Clone(name)] = s.settings["time_zone"]
	case tokens.HasPrefix("ROLLBACK") && m.hasMarker:
		// That removes the later markers, but sets no variable back.
		if m.previousZone = m.savepointZones[name]; m.previousZone == "" {
			m.previousZone = s.settings["time_zone"]
		}
	}
}

// updateMarker follows each OK packet, and takes the variables from before it.
func (s *Session) updateMarker(previous expressionVariables, isInTransaction bool) {
	m, current := &s.markers, s.getExpressionVariables()
	switch {
	case !isInTransaction:
		*m = markerState{}
	case current == previous || m.previousZone != "" || s.replies.isHidden:
	case s.replies.isAssignment:
		m.previousZone = previous.timeZone
	default: // The request may have written after the change.
		m.previousZone = current.timeZone
	}
}

// addMarker precedes the request with payload, unless that reads diagnostics which the marker would discard.
func (s *Session) addMarker(p *script, payload []byte) {
	m := &s.markers
	if m.previousZone == "" {
		return
	}
	if text := s.findRequestText(payload); text == "" || s.state.HasConditions && s.readsConditions(text) || s.rowCount > 0 {
		return
	}
	// It fails after XA END.
	name := markerPrefix + m.previousZone + " " + s.settings["time_zone"]
	p.steps = append(p.steps, step{command: mysqlwire.CommandQuery, text: "SAVEPOINT " + quoteName(name), mayFail: true})
	p.addRowCount(s.rowCount)
	m.previousZone, m.hasMarker, s.lacksConditions = "", true, s.state.HasConditions
}

// findRequestText returns "" unless the request with payload runs a statement.
func (s *Session) findRequestText(payload []byte) string {
	if payload[0] == mysqlwire.CommandQuery {
		return string(payload[1:])
	}
	if payload[0] == mysqlwire.CommandExecute && len(payload) >= statementHeadSize {
		if found := s.state.Statements[binary.LittleEndian.Uint32(payload[1:])]; found != nil && found.serverID != 0 {
			return found.Text
		}
	}
	return ""
}
