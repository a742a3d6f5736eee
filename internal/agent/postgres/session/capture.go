package session

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	codeQueryCanceled    = "57014"
	codeLockNotAvailable = "55P03"
	// maxCaptureAttempts allows for a late cancel request that was meant for the client's last query.
	maxCaptureAttempts = 3
)

const (
	// These return no row. SET LOCAL would log a warning in an implicit transaction.
	isolateCaptureQuery = `SELECT WHERE pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true) IS NULL`
	disableTimeoutQuery = `SELECT WHERE pg_catalog.set_config('statement_timeout', '0', true) IS NULL`
	limitLockWaitQuery  = `SELECT WHERE pg_catalog.set_config('lock_timeout', '10ms', true) IS NULL`

	// A capture query returns the fields of captureRow. It calls functions, since a hardened database
	// revokes the privileges on their views.
	captureObjectsQuery = `
SELECT CASE WHEN from_sql THEN 'sql' ELSE 'protocol' END, name::text, statement,
	extract(epoch FROM prepare_time) || ' ' || parameter_types::oid[]::text FROM pg_prepared_statement()
	WHERE name <> '` + internalStatement + `'
UNION ALL SELECT 'temporary', '', '', '' WHERE pg_my_temp_schema() <> 0
UNION ALL SELECT 'channel', name, '', '' FROM pg_listening_channels() AS name
UNION ALL SELECT 'cursor', encode(convert_to(name, current_setting('server_encoding')), 'hex'), is_scrollable::text, is_binary::text FROM pg_cursor() WHERE is_holdable`
)

// captureRow is a row of a capture query. value is nil for NULL.
type captureRow struct {
	kind, name, detail string
	value              []byte
}

// Capture encodes the state of the idle session for NewSession. It reads from server what can have changed
// since the last call. After a *gatewire.ImmovableError the connection remains usable.
func (s *Session) Capture(server io.ReadWriter) ([]byte, error) { return s.captureState(server, false) }

// CaptureEarly does the work of a later Capture, without waiting for the catalog or the lock table. Its
// result may lack new locks and state from new stored code.
func (s *Session) CaptureEarly(server io.ReadWriter) ([]byte, error) {
	return s.captureState(server, true)
}

func (s *Session) captureState(server io.ReadWriter, isEarly bool) ([]byte, error) {
	if s.hasRunRequests {
		s.hasCountedLocks = false
	}
	var defaults []setting
	var reads captureReads
	err := s.readSurplusReplies(server)
	if err == nil {
		reads, err = s.startReads(server, isEarly)
	}
	if err == nil && !isEarly {
		defaults, err = s.applySurvey(server, reads)
	}
	if err == nil {
		err = s.updateState(server, reads, isEarly)
	}
	if err == nil && !isEarly {
		_, err = s.formatDefaultOptions(defaults)
	}
	if err == nil && !isEarly {
		err = s.checkPrivileges(server, s.surveyedPrivilegeVersion)
	}
	if errors.Is(err, driver.ErrServerUnavailable) {
		err = newBlockingError("changed defaults that could not be checked: %s", s.driver.RedactError(err))
	}
	if err == nil && (s.encodedState == nil || !s.hasExportedStatements || !bytes.Equal(s.state.Notifications, s.deferredReplies)) {
		err = s.encodeState()
	}
	if immovable, isImmovable := errors.AsType[*gatewire.ImmovableError](err); isImmovable && len(s.state.Locks) > 0 {
		// Closing the session would release a lock under a client that is still at work.
		return nil, &gatewire.ImmovableError{Reason: "advisory locks and " + immovable.Reason, IsBlocking: true}
	} else if err != nil {
		return nil, err
	}
	s.hasRunRequests = false
	return s.encodedState, nil
}

// captureReads are the reads of one capture that do not depend on each other, and so run concurrently.
type captureReads struct {
	// awaitSurvey is nil in an early capture.
	awaitSurvey func(context.Context) (survey, error)
	awaitCode   func() (*storedcode.Code, error)
	// snapshot is nil, or describes the server process now.
	snapshot *stateSnapshot
	// memoryErr is the result of observeUnlistedState.
	memoryErr error
}

func (s *Session) startReads(server io.ReadWriter, isEarly bool) (reads captureReads, err error) {
	s.collectBackgroundScans(true)
	s.reportDefinitions()
	// Its probe decides whether the catalog needs the definition log.
	reads.memoryErr = s.observeUnlistedState()
	if !isEarly {
		reads.awaitSurvey = s.driver.surveys.Start(s.driver.readSurvey)
	}
	reads.awaitCode = s.catalog.StartRead(isEarly)
	if s.hasRunRequests {
		reads.snapshot, err = s.takeSnapshot(server)
	} else {
		reads.snapshot, err = s.confirmSnapshot(server)
	}
	return reads, err
}

func (s *Session) encodeState() (err error) {
	if err := s.exportStatements(); err != nil {
		return err
	}
	process := &s.process
	process.settings, process.modules = slices.Clone(s.state.Settings), s.state.Modules
	process.channels, process.objects = s.state.Channels, slices.Clone(s.state.Objects)
	s.state.Notifications = slices.Clip(s.deferredReplies)
	s.encodedState, err = gatewire.EncodeState(s.state)
	return err
}

// updateState reads as much from the server as the session's SQL or a reload can have changed.
func (s *Session) updateState(server io.ReadWriter, reads captureReads, allowsStaleCode bool) error {
	if reads.memoryErr != nil {
		return reads.memoryErr
	}
	code, err := reads.awaitCode()
	if err != nil {
		return &gatewire.ImmovableError{Reason: "state from stored code that could not be read: " + s.driver.RedactError(err), IsBlocking: true}
	}
	change, hiddenState := s.usage.FindEffects(code)
	if s.hasUnreadableMemory && !s.usage.IsLogged(code) {
		hiddenState = cmp.Or(hiddenState, "custom settings that cannot be listed, since its memory is unreadable and the definition log began after its login")
	}
	if reason := cmp.Or(s.state.Effects.HiddenState, hiddenState); reason != "" {
		return &gatewire.ImmovableError{Reason: reason}
	}
	if err := s.checkGenerator(server, !allowsStaleCode); err != nil {
		return err
	}
	if !s.state.Effects.ReadsSequenceValues && s.usage.ReadsSequenceValues(code) {
		s.state.Effects.ReadsSequenceValues, s.encodedState = true, nil
	}
	s.usage.AddChange(sqlscan.ChangeAny) // A failure leaves the state incomplete.
	if err := s.readChanges(server, code, change, reads.snapshot); err != nil {
		return err
	}
	if s.hasRunRequests {
		if err := s.checkConvertedText(server); err != nil {
			return err
		}
	}
	s.usage.MarkCaptured(code)
	s.markStatementsAfterStoredCode()
	return nil
}

// readChanges takes the change that the session's SQL shows, and captureReads.snapshot.
func (s *Session) readChanges(server io.ReadWriter, code *storedcode.Code, change sqlscan.Change, current *stateSnapshot) (err error) {
	var changedNames []string
	if s.hasRunRequests {
		var observed sqlscan.Change
		observed, changedNames = s.replaceSnapshot(current)
		change = max(change, observed)
	}
	if len(s.state.Objects) > 0 && s.hasRunRequests {
		change = sqlscan.ChangeAny
	}
	isCurrent := false
	switch {
	case change == sqlscan.ChangeNone:
		isCurrent, err = s.updateNamedSettings(server, reloadableSettings, current)
	case change == sqlscan.ChangeNamedSettings && s.process.realAddresses != nil && !s.mayHaveOverriddenDefault():
		s.encodedState = nil
		isCurrent, err = s.updateNamedSettings(server, slices.Concat(reloadableSettings, changedNames, s.listSettingNames(code)), current)
	}
	if err == nil && !isCurrent {
		s.encodedState = nil
		return s.readState(server, code)
	}
	if previous := s.state.Modules; err == nil && s.hasRunRequests {
		if err = s.captureModules(code); !slices.Equal(previous, s.state.Modules) {
			s.encodedState = nil
		}
	}
	return err
}

// readState replaces the part of the state that the session's server process lists.
func (s *Session) readState(server io.ReadWriter, code *storedcode.Code) error {
	rows, err := s.runCaptureQueries(server, func(requests *batch) {
		s.addSettingQueries(requests, code)
		requests.addQuery(isolateCaptureQuery)
		requests.addQuery(captureObjectsQuery)
	})
	if err != nil {
		return err
	}
	if err := s.replaceSettings(server, slices.Concat(rows["real"], rows["setting"])); err != nil {
		return err
	}
	s.state.Channels, s.listener, s.state.Objects, s.mayRenumberRows = nil, listenerState{}, nil, false
	for _, row := range rows["channel"] {
		s.state.Channels = append(s.state.Channels, row.name)
	}
	statementRows := slices.Concat(rows["sql"], rows["protocol"])
	if len(rows["temporary"]) > 0 {
		if err := s.captureTemporaryTables(server, code, statementRows); err != nil {
			return err
		}
	}
	s.hasTemporaryTables = len(s.state.Objects) > 0
	s.state.Effects.HasRenumberedRows = s.state.Effects.HasRenumberedRows && s.hasTemporaryTables
	for _, row := range rows["cursor"] {
		if err := s.captureCursor(server, row); err != nil {
			return err
		}
	}
	if len(s.state.Objects) > 0 && s.process.isConvertingText() {
		s.state.Objects = slices.Insert(s.state.Objects, 0, objectCommand{Text: serverEncodingQuery})
	}
	if err := s.captureModules(code); err != nil {
		return err
	}
	return s.reconcileStatements(server, statementRows)
}

// runCaptureQueries runs one transaction of capture queries, and groups their rows by kind.
func (s *Session) runCaptureQueries(server io.ReadWriter, addQueries func(*batch)) (rows map[string][]captureRow, err error) {
	var result transactionResult
	for range maxCaptureAttempts {
		var requests batch
		requests.closeInternalStatement()
		addQueries(&requests)
		result, err = s.runTransaction(server, &requests)
		if !hasErrorCode(err, codeQueryCanceled) {
			break
		}
	}
	if _, isFromServer := errors.AsType[*pgconn.PgError](err); isFromServer {
		return nil, &gatewire.ImmovableError{Reason: "state that could not be read: " + s.driver.RedactError(err)}
	}
	rows = map[string][]captureRow{}
	for _, row := range result.rows {
		const columnCount = 4
		if len(row) != columnCount {
			return nil, fmt.Errorf("capture query returned %d columns, expected %d", len(row), columnCount)
		}
		kind := string(row[0])
		rows[kind] = append(rows[kind], captureRow{kind: kind, name: string(row[1]), value: row[2], detail: string(row[3])})
	}
	return rows, err
}
