package session

import (
	"cmp"
	"fmt"
	"maps"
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

// timeSettingNames are those of parseSettingNames that also apply when the server analyzes a statement again.
var timeSettingNames = []string{"datestyle", "intervalstyle", "timezone"}

// unreportedSettingNames decide it too, but the server does not report them.
var unreportedSettingNames = []string{"timezone_abbreviations", "array_nulls", "transform_null_equals"}

const unreportedChangePrefix = "statements that it prepared before it changed "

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

func (p parseSettings) markAmbiguous(names ...string) parseSettings {
	for _, name := range names {
		p = p.replaceValue(name, ambiguousValue)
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
	// assignedSettings are the sqlscan.Summary.ParserSettings of the requests since the last Sync or Query.
	assignedSettings []string
	// preparedNames maps the name in each PREPARE since the last listing to the assignedSettings before it.
	preparedNames map[string][]string
	// preparedAssignments are the sqlscan.Summary.ParserSettings of those PREPARE statements.
	preparedAssignments []string
	// hasUsedUnlistedStatement is set by the use of a statement that PREPARE has created since the last listing.
	hasUsedUnlistedStatement bool
	// timeChanges is indexed like timeSettingNames, and covers the time since the session was last idle.
	timeChanges [3]struct {
		assignmentCount int
		isReported      bool
	}
	// isReassigned has a key for each of unreportedSettingNames that was assigned in the open transaction, or in one that has
	// prepared a statement. It is true if that has replaced an earlier assignment.
	isReassigned map[string]bool
}

func (l *parseLog) endRoundTrip() { l.assignedSettings = nil }

func (l *parseLog) endListing() {
	clear(l.prepareSettings)
	clear(l.preparedNames)
	l.hasLatePrepare, l.hasChangedSettings, l.hasUsedUnlistedStatement, l.preparedAssignments = false, false, false, nil
}

func mergeNames(left, right []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

// observePrepare ignores an empty name. assignments are the settings that the statement assigns.
func (l *parseLog) observePrepare(name string, assignments []string) {
	if name == "" {
		return
	}
	l.preparedAssignments = mergeNames(l.preparedAssignments, assignments)
	if l.preparedNames == nil || len(l.preparedNames) >= maxPreparedNameCount {
		l.preparedNames = map[string][]string{}
	}
	name = string(truncateName([]byte(name)))
	l.preparedNames[name] = mergeNames(l.preparedNames[name], l.assignedSettings)
}

// observeAnalysis precedes a Bind, Describe or EXECUTE of the statement with name. The server may then analyze it again, under
// settings that it will not report. It returns the settings that an execution can assign.
func (s *Session) observeAnalysis(name []byte) (assignments []string) {
	const maxExecuteDepth = 8
	log := &s.process.parseLog
	var unknown []string
	for _, assigned := range log.assignedSettings {
		if slices.Contains(timeSettingNames, assigned) && slices.Contains(log.assignedSettings, sqlscan.LiteralSetting) {
			unknown = append(unknown, assigned)
		}
	}
	for range maxExecuteDepth {
		used := s.findStatement(name)
		// SQL can also have replaced a known statement.
		earlier, isUnlisted := log.preparedNames[string(truncateName(name))]
		if isUnlisted {
			log.preparedNames[string(truncateName(name))], log.hasUsedUnlistedStatement = mergeNames(earlier, unknown), true
			assignments = append(assignments, log.preparedAssignments...)
		}
		if used == nil {
			if !isUnlisted && log.hasChangedSettings {
				assignments = append(assignments, timeSettingNames...) // A DO block may have prepared it.
			}
			break
		}
		for _, setting := range unknown {
			if !slices.Contains(used.assignedSettings, setting) && !slices.Contains(used.unknownSettings, setting) {
				used.unknownSettings = append(used.unknownSettings, setting)
				used.ParseSettings, s.hasExportedStatements = used.ParseSettings.markAmbiguous(setting), false
			}
		}
		assignments = append(assignments, used.assignedSettings...)
		if used.executedName == "" {
			break
		}
		name = []byte(used.executedName)
	}
	return assignments
}

// recordParseSettings follows the observation of a complete reply to request.
func (s *Session) recordParseSettings(kind byte, body []byte, request pendingRequest) {
	log, current := &s.process.parseLog, s.process.parseSettings
	if log.mayHaveRunStoredCode && request.statement != nil {
		request.statement.hasLateUse = true
	}
	switch {
	case kind == pgwire.ReplyParseComplete && request.statement != nil:
		request.statement.ParseSettings = current.markAmbiguous(request.statement.unknownSettings...)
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
		name, _, _ := strings.Cut(string(body), "\x00")
		if index := slices.Index(timeSettingNames, strings.ToLower(name)); index >= 0 {
			log.timeChanges[index].isReported = true
			s.markStatementsBeforeChange(timeSettingNames[index])
		}
		for _, late := range log.lateStatements {
			for _, changed := range late.ParseSettings.listDifferences(current) {
				if !slices.Contains(late.assignedSettings, strings.ToLower(changed.Name)) {
					late.ParseSettings = late.ParseSettings.markAmbiguous(changed.Name)
				}
			}
		}
	case kind == pgwire.ReplyReadyForQuery:
		log.lateStatements, log.hasRunPrepare, log.mayHaveRunStoredCode = nil, false, false
		if !s.pipeline.isBusy {
			maps.DeleteFunc(log.isReassigned, func(name string, _ bool) bool { return !s.hasOtherStatements(name) })
			for index, change := range log.timeChanges {
				// A rollback and the next assignment can cancel out within one round trip.
				if change.isReported && change.assignmentCount > 1 {
					s.markStatementsBeforeChange(timeSettingNames[index])
				}
			}
			clear(log.timeChanges[:])
		}
	}
	if log.hasRunPrepare {
		if log.prepareSettings == nil {
			log.prepareSettings = map[parseSettings]bool{}
		}
		log.prepareSettings[current] = true
	}
}

// markStatementsBeforeChange follows a change of one of timeSettingNames. After an invalidation, which the gate does not see, the
// server evaluates the time constants of a statement again, under the settings of that moment.
func (s *Session) markStatementsBeforeChange(settingName string) {
	for _, prepared := range s.process.statements {
		if !slices.Contains(prepared.assignedSettings, settingName) {
			prepared.ParseSettings, s.hasExportedStatements = prepared.ParseSettings.markAmbiguous(settingName), false
		}
	}
	for name, unknown := range s.process.parseLog.preparedNames {
		s.process.parseLog.preparedNames[name] = mergeNames(unknown, []string{settingName})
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
	unknown, isFromClient := l.preparedNames[created.Name]
	if !isFromClient && l.hasChangedSettings {
		unknown = parseSettingNames[1:] // A function has prepared it, before or after that change.
	}
	created.mayFollowStoredCode, created.hasLateUse = l.hasLatePrepare || !isFromClient, l.hasUsedUnlistedStatement
	created.ParseSettings = cmp.Or(created.ParseSettings, current).markAmbiguous(unknown...)
	return nil
}

// markStatementsAfterStoredCode follows storedcode.Usage.FindEffects. The server does not report a setting that stored code
// assigns for a transaction which ends in the same round trip.
func (s *Session) markStatementsAfterStoredCode() {
	for _, prepared := range s.process.statements {
		if prepared.mayFollowStoredCode && s.usage.MayHaveAssignedParserSettings {
			prepared.ParseSettings, prepared.mayFollowStoredCode = prepared.ParseSettings.markAmbiguous(parseSettingNames[1:]...), false
			s.hasExportedStatements = false
		}
		if prepared.hasLateUse && s.usage.MayHaveAssignedLiteralSetting {
			marked := prepared.ParseSettings.markAmbiguous(timeSettingNames...)
			s.hasExportedStatements = s.hasExportedStatements && marked == prepared.ParseSettings
			prepared.ParseSettings, prepared.hasLateUse = marked, false
		}
	}
}

// checkParseSettings fails if the constants of a named statement depend on an ambiguous setting. The unnamed one
// fails at its next use instead, which few clients make.
func (s *Session) checkParseSettings() error {
	// The end of a transaction can have undone an assignment.
	for name, isReassigned := range s.process.parseLog.isReassigned {
		index := findSetting(s.state.Settings, name)
		if s.hasOtherStatements(name) && (isReassigned || index < 0 || s.state.Settings[index].IsImplicit) {
			return &gatewire.ImmovableError{Reason: unreportedChangePrefix + name}
		}
	}
	for name, prepared := range s.process.statements {
		for _, required := range prepared.listRequiredSettings(s.process.parseSettings) {
			if name != "" && required.Value == ambiguousValue {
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

// observeParserSettings takes the names of settings that the session is about to assign. No capture can find
// the value that one of unreportedSettingNames had at an earlier Parse.
func (s *Session) observeParserSettings(names []string) {
	if len(names) == 0 {
		return
	}
	log := &s.process.parseLog
	log.assignedSettings, log.hasChangedSettings = mergeNames(log.assignedSettings, names), true
	resetsAll := slices.Contains(names, sqlscan.AllSettings)
	if resetsAll {
		log.assignedSettings = mergeNames(log.assignedSettings, timeSettingNames)
	}
	for index, name := range timeSettingNames {
		if resetsAll || slices.Contains(names, name) && slices.Contains(names, sqlscan.LiteralSetting) {
			log.timeChanges[index].assignmentCount++
		}
	}
	for _, name := range unreportedSettingNames {
		if !slices.Contains(names, name) && (!resetsAll || !s.state.Effects.Names[name]) {
			continue
		}
		if s.hasOtherStatements(name) {
			s.state.Effects.HiddenState = unreportedChangePrefix + name
		}
		if log.isReassigned == nil {
			log.isReassigned = map[string]bool{}
		}
		_, wasAssigned := log.isReassigned[name]
		log.isReassigned[name] = wasAssigned || s.state.Effects.Names[name]
	}
}

// hasOtherStatements reports whether the session may have a named statement that does not assign settingName.
func (s *Session) hasOtherStatements(settingName string) bool {
	for _, statements := range []map[string]*statement{s.process.statements, s.parsing} {
		for name, prepared := range statements {
			if name != "" && !slices.Contains(prepared.assignedSettings, settingName) {
				return true
			}
		}
	}
	return len(s.process.parseLog.preparedNames) > 0
}
