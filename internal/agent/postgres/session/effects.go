package session

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/platform/panics"
)

const (
	maxSettingCount = 1024
	// maxPendingDefinitionCount bounds the DDL statements that a session buffers until its transaction ends.
	maxPendingDefinitionCount = 4096
	// maxInlineScanSize bounds the text that is scanned on the event loop, which other sessions share.
	maxInlineScanSize = 1 << 20
)

// ambiguousEncodings are the client encodings in which an ASCII byte can be part of another character.
var ambiguousEncodings = map[string]encoding.Encoding{
	"SJIS": japanese.ShiftJIS, "SHIFT_JIS_2004": japanese.ShiftJIS, "BIG5": traditionalchinese.Big5,
	"GBK": simplifiedchinese.GBK, "GB18030": simplifiedchinese.GB18030, "UHC": korean.EUCKR,
}

// dialect holds the settings that decide where the tokens of a text end.
type dialect struct {
	hasLegacyStrings bool
	// encoding is nil unless it is one of ambiguousEncodings.
	encoding encoding.Encoding
}

func (d dialect) scanStatements(scanner *sqlscan.Scanner, text []byte, observe func(*sqlscan.Summary)) {
	if d.encoding != nil {
		text, _ = d.encoding.NewDecoder().Bytes(text) // It replaces invalid input, and does not fail.
	}
	scanner.HasLegacyStrings = d.hasLegacyStrings
	scanner.ScanStatements(text, observe)
}

// sqlEffects collects what a session's SQL may have done to it that no catalog lists.
type sqlEffects struct {
	// Names are those of settings, such as app.tenant. A surplus name is harmless: Capture asks the
	// server for each value.
	Names map[string]bool
	// CommitActions are those that the session has given its temporary tables.
	CommitActions sqlscan.CommitActions
	// Thresholds maps name=shown to the only literal that the server shows so, or to the empty string if there are several.
	// A name alone marks a threshold that has had a computed value.
	Thresholds map[string]string
	// HiddenState, unless empty, describes state that the session may have and Capture cannot read.
	HiddenState string
	// ReadsSequenceValues is set once the session may have called currval or lastval, on any server.
	ReadsSequenceValues bool
	// HasNoSequenceValues is set until a capture finds that the session has used a sequence.
	HasNoSequenceValues bool
	// HasRenumberedRows is set once a restore has given a row of a temporary table another ctid.
	HasRenumberedRows bool
}

// observeBind records the effects of running bound, which is nil if SQL has created it since the last capture.
func (s *Session) observeBind(bound *statement) error {
	if bound == nil {
		return nil
	}
	// A pending Parse fails if the name is taken, and the earlier statement then runs.
	if earlier := s.process.statements[bound.Name]; bound.Name != "" && earlier != nil && earlier != bound {
		if err := s.observeStatementUse(earlier); err != nil {
			return err
		}
	}
	return s.observeStatementUse(bound)
}

// observeStatementUse scans a prepared statement once in each storedcode.Period.
func (s *Session) observeStatementUse(used *statement) error {
	period := s.usage.GetPeriod()
	if used.scannedIn == period {
		return nil
	}
	used.scannedIn, used.nameParameters = period, nil
	s.usage.AddParameterTypes(used.ParameterOIDs)
	return s.observeSQL([]byte(used.Text), used)
}

// observeSQL records the effects of text, which is that of source or else of a Query message. It fails if
// the text may depend on a ctid or a currval that an earlier handoff has lost, without an error that would reveal it.
func (s *Session) observeSQL(text []byte, source *statement) (err error) {
	if len(text) > maxInlineScanSize && !s.state.Effects.HasRenumberedRows {
		s.startBackgroundScan(bytes.Clone(text))
		return nil
	}
	scanner := &s.scanner
	if s.isScanning {
		scanner = new(sqlscan.Scanner)
	} else {
		s.isScanning = true
		defer func() { s.isScanning = false }()
	}
	s.process.dialect.scanStatements(scanner, text, func(summary *sqlscan.Summary) {
		s.observeSummary(summary, source)
		s.catalogLookups = append(s.catalogLookups, s.catalog.LookUpCalls(summary.Calls)...)
		if s.hasLeftSequenceValues && s.catalog.CatchesSequenceError(summary) {
			err = errLostSequenceValue
		}
		if s.state.Effects.HasRenumberedRows && s.catalog.ReadsRowIdentifiers(summary) {
			err = errRenumberedRows
		}
		for _, name := range summary.ExecutedStatements {
			if used := s.findStatement([]byte(name)); used != nil {
				err = cmp.Or(err, s.observeStatementUse(used))
				s.observeSummary(&sqlscan.Summary{NameParameters: used.nameParameters}, nil)
			}
			s.observeSyntaxAssignment(source, s.mayAssignSyntax([]byte(name)))
		}
	})
	return err
}

func (s *Session) observeSummary(summary *sqlscan.Summary, source *statement) {
	effects := &s.state.Effects
	effects.HiddenState = cmp.Or(effects.HiddenState, summary.HiddenState)
	effects.CommitActions.AddAll(summary.CommitActions)
	if len(summary.CommitActions) > 0 && s.hasNamedStatements() {
		s.process.lateTables.AddAll(summary.CommitActions)
	}
	s.usage.AddStatement(summary)
	s.hasNestedListen = s.hasNestedListen || s.catalog.MayListen(summary)
	s.process.parseLog.observePrepare(summary)
	s.observeSyntaxAssignment(source, summary.AssignsStringSyntax)
	for _, name := range summary.SettingNames {
		effects.addName(name)
		// Setting a custom name for one transaction defines it for the session.
		if !slices.ContainsFunc(s.state.Settings, func(captured setting) bool { return captured.Name == name }) {
			s.usage.AddChange(sqlscan.ChangeNamedSettings)
		}
	}
	for name, literal := range summary.Thresholds {
		effects.addThreshold(name, literal)
	}
	switch {
	case len(summary.NameParameters) == 0:
	case source != nil:
		source.nameParameters = append(source.nameParameters, summary.NameParameters...)
	default:
		effects.HiddenState = sqlscan.UnknownSettings
	}
	if len(summary.DefinedNames) > 0 {
		s.pendingDefinitions = append(s.pendingDefinitions, summary.Clone())
	}
	if len(s.pendingDefinitions) >= maxPendingDefinitionCount {
		s.reportDefinitions()
	}
}

func (e *sqlEffects) addName(name string) {
	switch {
	case e.Names[name]:
	case len(e.Names) >= maxSettingCount:
		e.HiddenState = sqlscan.UnknownSettings
	case e.Names == nil:
		e.Names = map[string]bool{name: true}
	default:
		e.Names[name] = true
	}
}

// observeSettingParameters records the setting names in the body of a Bind message for s.bound.
func (s *Session) observeSettingParameters(body []byte) {
	var bind pgproto3.Bind
	var summary sqlscan.Summary
	if bind.Decode(body) != nil {
		summary.HiddenState = sqlscan.UnknownSettings
	}
	for index, value := range bind.Parameters {
		if slices.Contains(s.bound.nameParameters, index) {
			summary.AddSetting(value)
		}
	}
	s.observeSummary(&summary, nil)
}

func (s *Session) startBackgroundScan(text []byte) {
	s.collectBackgroundScans(false)
	result, dialect := make(chan []*sqlscan.Summary, 1), s.process.dialect
	s.backgroundScans = append(s.backgroundScans, result)
	go func() {
		defer panics.Recover(func(err error) {
			result <- []*sqlscan.Summary{{HiddenState: "SQL that could not be scanned: " + err.Error()}}
		})
		var summaries []*sqlscan.Summary
		dialect.scanStatements(new(sqlscan.Scanner), text, func(summary *sqlscan.Summary) { summaries = append(summaries, summary.Clone()) })
		result <- summaries
	}()
}

// collectBackgroundScans records the results of the finished scans, or of all if awaitsAll is set.
func (s *Session) collectBackgroundScans(awaitsAll bool) {
	for len(s.backgroundScans) > 0 && (awaitsAll || len(s.backgroundScans[0]) > 0) {
		for _, summary := range <-s.backgroundScans[0] {
			s.observeSummary(summary, nil)
		}
		s.backgroundScans = s.backgroundScans[1:]
	}
}

var _ driver.ReplyDelayer = (*Session)(nil)

// TakeReplyDelays implements driver.ReplyDelayer. The catalog learns of a new function before its caller
// gets a reply, and so before a DROP that follows the reply.
func (s *Session) TakeReplyDelays() []<-chan struct{} {
	lookups := s.catalogLookups
	s.catalogLookups = nil
	return lookups
}

// reportDefinitions passes on the session's DDL statements, whose objects other sessions can now use.
func (s *Session) reportDefinitions() {
	if len(s.pendingDefinitions) > 0 {
		s.catalog.AddDefinitions(s.pendingDefinitions)
		s.pendingDefinitions = nil
	}
}
