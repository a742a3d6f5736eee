package pgwire

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	maxCustomSettingCount = 1024
	// maxPendingDefinitionCount bounds the DDL statements that a session buffers until its transaction ends.
	maxPendingDefinitionCount = 4096
)

// sqlEffects collects what a session's SQL may have done to it that no catalog lists.
type sqlEffects struct {
	// Names are those of custom settings, such as app.tenant. A surplus name is harmless: Capture asks
	// the server for each value.
	Names map[string]bool
	// NameParameters maps a prepared statement to the indexes of its parameters that name a setting.
	NameParameters map[string][]int
	// HiddenState, unless empty, describes state that the session may have and Capture cannot read.
	HiddenState string
}

func (e *sqlEffects) addName(name string) {
	switch {
	case e.Names[name]:
	case len(e.Names) >= maxCustomSettingCount:
		e.HiddenState = unknownSettings
	case e.Names == nil:
		e.Names = map[string]bool{name: true}
	default:
		e.Names[name] = true
	}
}

func (e *sqlEffects) addSummary(summary *codeSummary) {
	e.HiddenState = cmp.Or(e.HiddenState, summary.hiddenState)
	for _, name := range summary.settingNames {
		e.addName(name)
	}
}

func (e *sqlEffects) addNameParameters(statementName string, indexes []int) {
	if len(e.NameParameters) >= maxCustomSettingCount {
		e.HiddenState = unknownSettings
		return
	}
	if e.NameParameters == nil {
		e.NameParameters = map[string][]int{}
	}
	e.NameParameters[statementName] = append(e.NameParameters[statementName], indexes...)
}

func (e *sqlEffects) observeBind(body []byte) {
	_, afterPortal, _ := bytes.Cut(body, []byte{0})
	statementName, _, _ := bytes.Cut(afterPortal, []byte{0})
	indexes := e.NameParameters[string(statementName)]
	if len(indexes) == 0 {
		return
	}
	var bind pgproto3.Bind
	if bind.Decode(body) != nil {
		e.HiddenState = unknownSettings
		return
	}
	var summary codeSummary
	for index, value := range bind.Parameters {
		if slices.Contains(indexes, index) {
			summary.addSettingName(value)
		}
	}
	e.addSummary(&summary)
}

var errLostSequenceValue = errors.New(lostSequenceValue)

// observeSQL records the effects of the text of a Query or Parse message. It fails if the text may
// catch the error that would reveal the loss of currval in an earlier handoff.
func (s *Session) observeSQL(text []byte, isParse bool) (err error) {
	s.scanner.scanStatements(text, s.isRequestTruncated, func(statement *codeSummary) {
		effects := &s.state.Effects
		nameCount := len(effects.Names)
		effects.addSummary(statement)
		s.usage.addSummary(statement)
		s.usage.changesState = s.usage.changesState || len(effects.Names) > nameCount
		switch {
		case len(statement.nameParameters) == 0:
		case isParse:
			effects.addNameParameters(s.statementName, statement.nameParameters)
		default:
			effects.HiddenState = unknownSettings
		}
		if len(statement.definedNames) > 0 {
			if s.pendingDefinitions = append(s.pendingDefinitions, statement.clone()); len(s.pendingDefinitions) >= maxPendingDefinitionCount {
				s.reportDefinitions()
			}
		}
		s.catalog.releaseForCopy(statement)
		s.observeSequenceUse(statement, isParse)
		if s.isRestored && s.catalog.catchesSequenceError(statement) {
			err = errLostSequenceValue
		}
	})
	return err
}

// reportDefinitions passes on the session's DDL statements, whose objects other sessions can now use.
func (s *Session) reportDefinitions() {
	if s.catalog != nil {
		s.catalog.addDefinitions(s.pendingDefinitions)
	}
	s.pendingDefinitions = nil
}

// observeKnownState records that s.state is the visible state of the server process. The client can
// execute the prepared statements without sending their text again.
func (s *Session) observeKnownState() {
	s.usage.changesState = false
	for _, statement := range s.state.Statements {
		s.scanner.scanStatements([]byte(statement.Text), false, s.usage.addSummary)
		s.usage.addParameterTypes(statement.ParameterOIDs)
	}
	if unnamed := new(pgproto3.Parse); s.state.Unnamed != nil && unnamed.Decode(s.state.Unnamed.ParseBody) == nil {
		s.scanner.scanStatements([]byte(unnamed.Query), false, s.usage.addSummary)
		s.usage.addParameterTypes(unnamed.ParameterOIDs)
	}
}
