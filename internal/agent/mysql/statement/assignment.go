package statement

import (
	"iter"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

// loggingValues has the values with which each variable keeps a session's writes in the binary log as rows.
var loggingValues = map[string][]string{"sql_log_bin": {"1", "on", "true", "default"}, "binlog_format": {"row", "2", "default"}}

// assignment is that of a system variable.
type assignment struct {
	name string
	// value is "" unless it is a single literal.
	value    string
	isGlobal bool
}

// scanAssignments yields those of a SET statement, which may follow the keywords of a stored program's flow control.
func scanAssignments(tokens sqltext.Statement) iter.Seq[assignment] {
	return func(yield func(assignment) bool) {
		isInSet, isGlobal := false, false
		for index, depth := range scanDepths(tokens) {
			token := tokens[index]
			switch isTriggerEvent := tokens.Get(index + 1).Is("ON"); {
			case !isInSet && depth == 0 && token.Is("UPDATE", "INSERT", "REPLACE", "LOAD") && !isTriggerEvent && !tokens.Get(index+1).Is("("):
				return
			case depth > 0 || !token.Is("SET") && (!isInSet || !token.Is(",")):
				continue
			}
			isInSet = true
			// A scope keyword also applies to the later assignments of its statement.
			if rest := tokens[index+1:]; isScope(rest.Get(0)) {
				isGlobal = isGlobalScope(rest.Get(0))
				index++
			}
			if found, isAssignment := readAssignment(tokens[index+1:], isGlobal); isAssignment && !yield(found) {
				return
			}
		}
	}
}

func isGlobalScope(token sqltext.Token) bool { return token.Is("GLOBAL", "PERSIST", "PERSIST_ONLY") }

func isScope(token sqltext.Token) bool { return isGlobalScope(token) || token.Is("SESSION", "LOCAL") }

func readAssignment(tokens sqltext.Statement, isGlobal bool) (found assignment, isAssignment bool) {
	if tokens.HasPrefix("@", "@") {
		if tokens, isGlobal = tokens[2:], false; isScope(tokens.Get(0)) && tokens.Get(1).Is(".") {
			tokens, isGlobal = tokens[2:], isGlobalScope(tokens[0])
		}
	}
	found = assignment{name: strings.ToLower(tokens.Get(0).GetName()), isGlobal: isGlobal}
	valueIndex := slices.IndexFunc(tokens, func(token sqltext.Token) bool { return token.Is("=") }) + 1
	if valueIndex == len(tokens)-1 || tokens.Get(valueIndex+1).Is(",") {
		found.value = strings.ToLower(getValue(tokens.Get(valueIndex)))
	}
	return found, found.name != "" && valueIndex > 0
}

// SetsOnlyLogging reports whether the statement is one assignment of the session's sql_log_bin.
func SetsOnlyLogging(tokens sqltext.Statement) bool {
	found := slices.Collect(scanAssignments(tokens))
	return tokens.HasPrefix("SET") && len(splitList(tokens)) == 1 && len(found) == 1 && found[0].name == "sql_log_bin" && !found[0].isGlobal
}

// SetsOtherEngine reports whether the statement makes a storage engine other than InnoDB the default for permanent tables.
func SetsOtherEngine(tokens sqltext.Statement) bool {
	for found := range scanAssignments(tokens) {
		if found.name == "default_storage_engine" && slices.Contains(otherEngines, found.value) {
			return true
		}
	}
	return false
}

// ChangesGTIDHistory reports whether the statement removes GTIDs, or adds some without their transactions.
func ChangesGTIDHistory(tokens sqltext.Statement) bool {
	for found := range scanAssignments(tokens) {
		if found.name == "gtid_purged" && found.isGlobal {
			return true
		}
	}
	// RESET takes a list, and can follow the head of a stored program.
	start := slices.IndexFunc(tokens, func(token sqltext.Token) bool { return token.Is("RESET") })
	return start >= 0 && slices.ContainsFunc(splitList(tokens[start+1:]), func(option sqltext.Statement) bool { return option.HasPrefix("BINARY", "LOGS") })
}

// FindLoggingChange returns sql_log_bin or binlog_format if the statement may give it a session value with which the standbys would differ.
func FindLoggingChange(tokens sqltext.Statement, mode sqltext.Mode) (name string) {
	for found := range scanAssignments(tokens) {
		if values := loggingValues[found.name]; values != nil && !found.isGlobal && !slices.Contains(values, found.value) {
			return found.name
		}
	}
	// A string may be the text for PREPARE.
	for _, token := range tokens {
		if token.Kind != sqltext.String {
			continue
		}
		for prepared := range Split(token.GetString(mode), mode) {
			if prepared.HasPrefix("SET") && name == "" {
				name = FindLoggingChange(prepared, mode)
			}
		}
	}
	return name
}
