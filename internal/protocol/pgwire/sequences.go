package pgwire

import (
	"bytes"
	"slices"
)

// maxDrawingStatementCount bounds sequenceTracker.statements. From then on, every prepared statement counts.
const maxDrawingStatementCount = 1024

var (
	nextvalName = hashName([]byte("nextval"))
	prepareName = hashName([]byte("prepare"))
	executeName = hashName([]byte("execute"))
)

// findDrawingNames returns the names of the stored code that can call nextval without a written row.
func findDrawingNames(definitions []*codeSummary) map[nameHash]bool {
	names := map[nameHash]bool{}
	for previousCount := -1; len(names) > previousCount; {
		previousCount = len(names)
		for _, definition := range definitions {
			if definition.required != 0 || !mayDrawValue(definition, names) {
				continue
			}
			for _, name := range definition.definedNames {
				if name > userTypeName {
					names[name] = true
				}
			}
		}
	}
	return names
}

func mayDrawValue(code *codeSummary, drawingNames map[nameHash]bool) bool {
	return slices.Contains(code.references, nextvalName) ||
		len(drawingNames) > 0 && slices.ContainsFunc(code.references, func(name nameHash) bool { return drawingNames[name] })
}

// sequenceTracker finds the transactions that may have drawn a sequence value and have written no row.
// PostgreSQL logs 32 values at a time, so such a transaction usually has no commit record, and its value
// may depend on an unflushed record of another transaction.
type sequenceTracker struct {
	// statements holds the names of the prepared statements that may draw a value.
	statements map[nameHash]bool
	// isDrawing is set from such a request until the session is idle.
	isDrawing bool
	// hasWritten describes the open transaction, and isCovered that of the last command.
	hasWritten, isCovered bool
	needsWholeLog         bool
}

// observeSequenceUse follows each statement of a Query message, or of a Parse message if isParse is set.
func (s *Session) observeSequenceUse(statement *codeSummary, isParse bool) {
	t, words := &s.sequences, statement.references
	var drawingNames map[nameHash]bool
	if s.catalog != nil && s.catalog.code.Load() != nil {
		drawingNames = s.catalog.code.Load().drawingNames
	}
	if isExecution := len(words) > 1 && words[0] == executeName && t.hasStatement(words[1]); !isExecution && !mayDrawValue(statement, drawingNames) {
		return
	}
	if t.isDrawing = t.isDrawing || !isParse; isParse {
		t.addStatement(hashName([]byte(s.statementName)))
	}
	if len(words) > 1 && words[0] == prepareName {
		t.addStatement(words[1])
	}
}

// observeRestoredStatements follows a restore of the prepared statements.
func (s *Session) observeRestoredStatements() {
	observeStatement := func(name string, text []byte) {
		s.statementName = name
		s.scanner.scanStatements(text, false, func(statement *codeSummary) { s.observeSequenceUse(statement, true) })
	}
	for _, statement := range s.state.Statements {
		observeStatement(statement.Name, []byte(statement.Text))
	}
	if s.state.Unnamed != nil {
		observeStatement("", s.state.Unnamed.ParseBody)
	}
}

func (t *sequenceTracker) hasStatement(name nameHash) bool {
	return t.statements[name] || len(t.statements) >= maxDrawingStatementCount
}

func (t *sequenceTracker) addStatement(name nameHash) {
	if t.statements == nil {
		t.statements = map[nameHash]bool{}
	}
	if !t.hasStatement(name) {
		t.statements[name] = true
	}
}

func (t *sequenceTracker) removeStatement(name []byte) {
	if count := len(t.statements); count > 0 && count < maxDrawingStatementCount {
		delete(t.statements, hashName(name))
	}
}

// observeRequestStart takes the first fragment of each request.
func (t *sequenceTracker) observeRequestStart(request fragment) {
	if len(t.statements) == 0 {
		return
	}
	switch first, rest, _ := bytes.Cut(request.body, []byte{0}); {
	case request.kind == requestBind:
		name, _, isComplete := bytes.Cut(rest, []byte{0})
		t.isDrawing = t.isDrawing || !isComplete || t.hasStatement(hashName(name))
	case request.kind == requestClose && request.isLast && bytes.HasPrefix(first, []byte("S")):
		t.removeStatement(first[1:])
	}
}

// observeReply takes each complete reply. isBusy is the state of the pipeline after it.
func (t *sequenceTracker) observeReply(kind byte, body []byte, isBusy bool) {
	switch {
	case kind == replyCommandComplete:
		t.isCovered = (t.hasWritten || isWriteTag(body)) && string(body) != "ROLLBACK\x00"
		isCommit := string(body) == "COMMIT\x00"
		t.hasWritten, t.needsWholeLog = t.isCovered && !isCommit, t.needsWholeLog || isCommit && t.isDrawing && !t.isCovered
	case kind == replyReadyForQuery && string(body) == "I":
		t.needsWholeLog = t.needsWholeLog || t.isDrawing && !t.isCovered
		t.isDrawing, t.hasWritten, t.isCovered = t.isDrawing && isBusy, false, false
	}
}

func isWriteTag(tag []byte) bool {
	command, _, _ := bytes.Cut(tag, []byte(" "))
	switch string(command) {
	case "INSERT", "UPDATE", "DELETE", "MERGE":
		return !bytes.HasSuffix(tag, []byte(" 0\x00"))
	}
	return false
}

// TakeSequenceDependency reports whether the replies since the last call confirm a sequence value that
// no commit record covers. They may then be released only once the whole log is saved.
func (s *Session) TakeSequenceDependency() (needsWholeLog bool) {
	needsWholeLog, s.sequences.needsWholeLog = s.sequences.needsWholeLog, false
	return needsWholeLog
}
