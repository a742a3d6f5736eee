package session

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// An insert into a table with the agent's own AUTO_INCREMENT key replaces LAST_INSERT_ID(). The gate saves that value before the
// request, and gives it back before the next one. Until then the insert's warnings and ROW_COUNT() stay intact.

// insertIDVariable is the user variable with the saved value. It moves with the session.
const insertIDVariable = "@siteshift_insert_id"

// InsertClassifier recognizes the requests whose numbers the application must not see. Each schema change replaces it by an unequal one.
type InsertClassifier interface {
	DrawsOwnKey(text, schema string, mode sqltext.Mode) bool
}

// readerSettlingDelay covers the commit of a schema change, and sharedReadLifetime.
const readerSettlingDelay = 3 * time.Second

// readerCache has the result of listRowCountReaders, which reads all stored programs, for the lifetime of one classifier.
type readerCache struct {
	mutex      sync.Mutex
	classifier InsertClassifier
	names      []string
	// rereadAt is the time of the second and last read, and zero after that.
	rereadAt time.Time
}

func (s *Server) getInsertReaders(ctx context.Context, classifier InsertClassifier) ([]string, error) {
	cache := &s.insertReaders
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var rereadAt time.Time
	if cache.classifier != classifier {
		rereadAt = time.Now().Add(readerSettlingDelay)
	} else if cache.rereadAt.IsZero() || time.Now().Before(cache.rereadAt) {
		return cache.names, nil
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	names, err := s.listRowCountReaders(ctx)
	if err == nil {
		cache.names = names
	}
	cache.classifier, cache.rereadAt = classifier, rereadAt
	return cache.names, err
}

// findRequestText returns "" unless the request with payload runs a statement.
func (s *Session) findRequestText(payload []byte) (text string, parser parserContext) {
	if payload[0] == mysqlwire.CommandQuery {
		return string(payload[1:]), s.state.Context
	}
	if payload[0] == mysqlwire.CommandExecute && len(payload) >= statementHeadSize {
		if found := s.state.Statements[binary.LittleEndian.Uint32(payload[1:])]; found != nil && found.serverID != 0 {
			return found.Text, found.Context
		}
	}
	return "", parser
}

// addInsertIDPrelude takes a request that needs no other prelude, and sets connection.drawsOwnKey for it.
func (s *Session) addInsertIDPrelude(p *script, payload []byte) {
	var classifier InsertClassifier
	if s.driver.GetInsertClassifier != nil {
		classifier = s.driver.GetInsertClassifier()
	}
	state := &s.state
	if s.drawsOwnKey = false; classifier == nil && !state.LacksInsertID {
		return
	}
	text, parser := s.findRequestText(payload)
	s.drawsOwnKey = classifier != nil && classifier.DrawsOwnKey(text, parser.Schema, sqltext.ParseMode(parser.SQLMode))
	switch {
	case text == "", !state.LacksInsertID && (!s.drawsOwnKey || s.hasSavedInsertID):
		return
	case s.prefersDiagnostics(classifier, text, payload[0] == mysqlwire.CommandQuery):
		// A statement that may draw a number of the application ends the validity of the saved value.
		state.LacksInsertID = state.LacksInsertID && (s.drawsOwnKey || s.isSingleRead(text))
		s.drawsOwnKey = s.drawsOwnKey && state.LacksInsertID
		return
	case state.LacksInsertID:
		p.addAssignments("last_insert_id = " + insertIDVariable)
	default:
		p.addAssignments(insertIDVariable + " = LAST_INSERT_ID()")
	}
	if s.rowCount == -1 {
		p.addRowCount(-1)
	}
	state.LacksInsertID, s.hasSavedInsertID = false, true
	s.lacksRowCount, s.lacksConditions = s.lacksRowCount || s.rowCount > 0, state.HasConditions
}

// prefersDiagnostics reports whether the request text runs without a prelude, since that would discard diagnostics that it reads.
// If it would then read a wrong LAST_INSERT_ID(), supplyDiagnostics completes or rejects it instead.
func (s *Session) prefersDiagnostics(classifier InsertClassifier, text string, isQuery bool) bool {
	if s.rowCount > 0 {
		if readers, err := s.server.getInsertReaders(s.ctx, classifier); err == nil {
			s.state.RowCountReaders = readers
		}
	}
	readsConditions := s.state.HasConditions && s.readsConditions(text)
	if !readsConditions && (s.rowCount <= 0 || !s.readsRowCount(text)) {
		return false
	}
	isSupplied := isQuery && !readsConditions && !slices.ContainsFunc(slices.Collect(sqltext.Scan(text, s.getMode())), s.isRowCountReader)
	return !sqltext.ContainsFold([]byte(text), "last_insert_id") || !s.state.LacksInsertID && !isSupplied
}

func (s *Session) isSingleRead(text string) bool {
	for first := range sqltext.Scan(text, s.getMode()) {
		return first.Is("SELECT", "SHOW", "GET", "SET", "DO") && !strings.Contains(strings.TrimRight(text, "; \n"), ";")
	}
	return false
}

// observeInsertID follows the beginning of each request of the client.
func (s *Session) observeInsertID() {
	s.replies.hidesInsertID, s.hasSavedInsertID = s.drawsOwnKey, false
	s.state.LacksInsertID = s.state.LacksInsertID || s.drawsOwnKey
}

// removeInsertID takes the payload of an OK packet.
func removeInsertID(payload []byte) []byte {
	d := mysqlwire.Decoder{Rest: payload[1:]}
	d.ReadLength()
	head := payload[:len(payload)-len(d.Rest)]
	d.ReadLength()
	return slices.Concat(head, []byte{0}, d.Rest)
}
