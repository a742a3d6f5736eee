package session

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// parseSettingNames decide the value of a constant in SQL text. The server reports each change of them.
var parseSettingNames = [...]string{"client_encoding", "standard_conforming_strings", "DateStyle", "IntervalStyle", "TimeZone"}

// timeSettingNames are those of parseSettingNames that also apply when the server analyzes a statement again, as it does after any
// invalidation. A handoff is one more such analysis, so a value that lasted for only a part of a round trip does not matter.
var timeSettingNames = parseSettingNames[2:]

// stringSyntaxSetting applies only at the Parse, so the restore needs even a value that the server has not reported.
const stringSyntaxSetting = "standard_conforming_strings"

// ambiguousValue stands for one of several possible values. The server rejects it for each of parseSettingNames.
const ambiguousValue = "?"

// maxPreparedNameCount bounds parseLog.preparedNames. A forgotten name counts as that of a PREPARE in a function.
const maxPreparedNameCount = 4096

// parseSettings has the values of parseSettingNames, separated by NUL. Statements share one such string. An empty value is unknown.
type parseSettings string

func (p parseSettings) listValues() (values [len(parseSettingNames)]string) {
	copy(values[:], strings.Split(string(p), "\x00"))
	return values
}

// replaceValue ignores a name that is not in parseSettingNames.
func (p parseSettings) replaceValue(name, value string) parseSettings {
	index := slices.IndexFunc(parseSettingNames[:], func(candidate string) bool { return strings.EqualFold(candidate, name) })
	if index < 0 {
		return p
	}
	values := p.listValues()
	values[index] = value
	return parseSettings(strings.Join(values[:], "\x00"))
}

func (p parseSettings) markSyntaxAmbiguous(isAmbiguous bool) parseSettings {
	if isAmbiguous {
		return p.replaceValue(stringSyntaxSetting, ambiguousValue)
	}
	return p
}

// replaceEncoding returns p with the client_encoding of current, in which the server lists the text of a statement.
func (p parseSettings) replaceEncoding(current parseSettings) parseSettings {
	if p == current {
		return p
	}
	return p.replaceValue(parseSettingNames[0], current.listValues()[0])
}

// listDifferences returns the settings of p that have another value in other.
func (p parseSettings) listDifferences(other parseSettings) (differences []setting) {
	if p == other {
		return nil
	}
	otherValues := other.listValues()
	for index, value := range p.listValues() {
		if value != otherValues[index] && value != "" && otherValues[index] != "" {
			differences = append(differences, setting{Name: parseSettingNames[index], Value: value})
		}
	}
	return differences
}

// listRequiredSettings returns the settings that current lacks for a parse of the statement to give its constants their original values.
func (p *preparedStatement) listRequiredSettings(current parseSettings) []setting {
	return slices.DeleteFunc(p.ParseSettings.listDifferences(current), func(difference setting) bool {
		switch difference.Name {
		case "client_encoding":
			return !storedcode.IsEncodingDependent(p.Text)
		case "standard_conforming_strings":
			return !strings.Contains(p.Text, `\`)
		}
		return !sqlscan.MayHaveTimeConstant([]byte(p.Text))
	})
}

// parseLog attributes settings to the statements of a server process. The server reports a change only at the end of a round trip.
type parseLog struct {
	// lateStatements were parsed in the current round trip after a command, and so before or after any such change.
	lateStatements []*statement
	// hasRunPrepare and mayHaveRunStoredCode cover the current round trip.
	hasRunPrepare, mayHaveRunStoredCode bool
	// hasLatePrepare is set by a PREPARE while mayHaveRunStoredCode, and hasChangedSettings by an assignment or a reported change of
	// a setting. Both cover the time since the statements were last listed.
	hasLatePrepare, hasChangedSettings bool
	// prepareSettings are those under which a PREPARE may have run since the statements were last listed.
	prepareSettings map[parseSettings]bool
	// hasAssignment is set if a request since the last Sync or Query may have assigned stringSyntaxSetting.
	hasAssignment bool
	// preparedNames maps the name in each PREPARE since the last listing to hasAssignment before it.
	preparedNames map[string]bool
	// hasPreparedAssignment is set once PREPARE has created a statement that may assign stringSyntaxSetting.
	hasPreparedAssignment bool
}

func (l *parseLog) endRoundTrip() { l.hasAssignment = false }

func (l *parseLog) endListing() {
	clear(l.prepareSettings)
	clear(l.preparedNames)
	l.hasLatePrepare, l.hasChangedSettings = false, false
}

func (l *parseLog) observePrepare(summary *sqlscan.Summary) {
	if summary.PreparedName == "" {
		return
	}
	l.hasPreparedAssignment = l.hasPreparedAssignment || summary.AssignsStringSyntax
	if l.preparedNames == nil || len(l.preparedNames) >= maxPreparedNameCount {
		l.preparedNames = map[string]bool{}
	}
	name := string(truncateName([]byte(summary.PreparedName)))
	l.preparedNames[name] = l.preparedNames[name] || l.hasAssignment
}

// mayAssignSyntax reports whether the execution of the statement with name may assign stringSyntaxSetting.
func (s *Session) mayAssignSyntax(name []byte) bool {
	log, used := &s.process.parseLog, s.findStatement(name)
	// SQL can have replaced a known statement, and a DO block can have prepared an unknown one.
	return log.hasPreparedAssignment || used == nil && log.hasChangedSettings || used != nil && used.assignsStringSyntax
}

// observeSyntaxAssignment records a possible assignment in the text of source, or in the current request if source is nil.
func (s *Session) observeSyntaxAssignment(source *statement, mayAssign bool) {
	switch {
	case !mayAssign:
	case source != nil:
		source.assignsStringSyntax = true
	default:
		s.process.parseLog.hasAssignment, s.process.parseLog.hasChangedSettings = true, true
	}
}

// recordParseSettings follows the observation of a complete reply to request.
func (s *Session) recordParseSettings(kind byte, body []byte, request pendingRequest) {
	log, current := &s.process.parseLog, s.process.parseSettings
	switch {
	case kind == pgwire.ReplyParseComplete && request.statement != nil:
		request.statement.ParseSettings = current.markSyntaxAmbiguous(request.statement.followsAssignment)
		request.statement.mayFollowStoredCode = log.mayHaveRunStoredCode
		if s.hasCompletedCommand {
			log.lateStatements = append(slices.DeleteFunc(log.lateStatements, func(late *statement) bool { return s.process.statements[late.Name] != late }), request.statement)
		}
	case kind == pgwire.ReplyCommandComplete && string(body) == "PREPARE\x00":
		log.hasRunPrepare, log.hasLatePrepare = true, log.hasLatePrepare || log.mayHaveRunStoredCode
	case kind == pgwire.ReplyCommandComplete && !isFreeOfData(kind, body), kind == pgwire.ReplyPortalSuspended:
		log.mayHaveRunStoredCode = true
	case kind == pgwire.ReplyParameterStatus:
		s.state.ReportedSettings, s.encodedState = current, nil
		for _, late := range log.lateStatements {
			for _, changed := range late.ParseSettings.listDifferences(current) {
				late.ParseSettings = late.ParseSettings.replaceValue(changed.Name, ambiguousValue)
			}
		}
	case kind == pgwire.ReplyReadyForQuery:
		log.lateStatements, log.hasRunPrepare, log.mayHaveRunStoredCode = nil, false, false
	}
	if log.hasRunPrepare {
		if log.prepareSettings == nil {
			log.prepareSettings = map[parseSettings]bool{}
		}
		log.prepareSettings[current] = true
	}
}

// attributeSettings completes a statement that PREPARE has created since the statements were last listed.
func (l *parseLog) attributeSettings(created *statement, current parseSettings) error {
	created.ParseSettings = ""
	for candidate := range l.prepareSettings {
		candidate = candidate.replaceEncoding(current)
		if required := created.listRequiredSettings(candidate); len(required) > 0 {
			return &gatewire.ImmovableError{Reason: fmt.Sprintf("run PREPARE for %q, whose constants depend on an unknown value of %s", created.Name, required[0].Name)}
		}
		created.ParseSettings = candidate
	}
	followsAssignment, isFromClient := l.preparedNames[created.Name]
	created.mayFollowStoredCode = l.hasLatePrepare || !isFromClient
	created.ParseSettings = cmp.Or(created.ParseSettings, current).markSyntaxAmbiguous(followsAssignment)
	if !isFromClient && l.hasChangedSettings {
		// A function has prepared it, before or after that change.
		for _, name := range parseSettingNames[1:] {
			created.ParseSettings = created.ParseSettings.replaceValue(name, ambiguousValue)
		}
	}
	return nil
}

// markStatementsAfterStoredCode follows storedcode.Usage.FindEffects. The server does not report a setting that stored code
// assigns for a transaction which ends in the same round trip.
func (s *Session) markStatementsAfterStoredCode() {
	for _, prepared := range s.process.statements {
		if prepared.mayFollowStoredCode && s.usage.MayHaveAssignedStringSyntax {
			prepared.ParseSettings, prepared.mayFollowStoredCode = prepared.ParseSettings.markSyntaxAmbiguous(true), false
			s.hasExportedStatements = false
		}
	}
}

// checkParseSettings fails if the constants of a named statement depend on an ambiguous setting, or on a time setting that has changed
// since the Parse. The unnamed statement fails at its next use instead, which few clients make.
func (s *Session) checkParseSettings() error {
	for name, prepared := range s.process.statements {
		for _, required := range prepared.listRequiredSettings(s.process.parseSettings) {
			if name != "" && (required.Value == ambiguousValue || slices.Contains(timeSettingNames, required.Name)) {
				return &gatewire.ImmovableError{Reason: fmt.Sprintf("prepared statement %q, whose constants depend on an unknown value of %s", name, required.Name)}
			}
		}
	}
	return nil
}

// takeUnreportedSettings returns the ParameterStatus messages that the client has missed, since the server sent them to the gate.
func (s *Session) takeUnreportedSettings() (messages []byte) {
	for _, changed := range s.process.parseSettings.listDifferences(s.state.ReportedSettings) {
		messages = append(messages, pgwire.EncodeMessages(&pgproto3.ParameterStatus{Name: changed.Name, Value: changed.Value})...)
		s.encodedState = nil
	}
	s.state.ReportedSettings = s.process.parseSettings
	return messages
}

// hasNamedStatements includes those that pending requests define.
func (s *Session) hasNamedStatements() bool {
	for _, statements := range []map[string]*statement{s.process.statements, s.parsing} {
		for name := range statements {
			if name != "" {
				return true
			}
		}
	}
	return len(s.process.parseLog.preparedNames) > 0
}
