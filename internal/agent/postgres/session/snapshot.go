package session

import (
	"io"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
)

// Code that exists only between two reads of the catalog can change any state, and leaves no trace in the session's SQL. Listing
// the whole state in every hold is too slow, so a session that has run requests is compared with a snapshot.

const (
	assignableNamesQuery = `SELECT name FROM pg_settings WHERE (context = 'user' OR name = ANY ($1)) AND name !~ '\.' AND name <> ALL ($2)`

	// snapshotQuery returns the values of the settings in $1, and a summary of the other state. It runs under the client's search_path.
	snapshotQuery = `
SELECT pg_catalog.array_to_string(ARRAY(SELECT pg_catalog.current_setting(pg_catalog.string_to_table($1, ' '), true)), $2, ''),
	pg_catalog.concat(ARRAY(SELECT prepare_time FROM pg_catalog.pg_prepared_statement() WHERE from_sql), ARRAY(SELECT pg_catalog.pg_listening_channels()),
		ARRAY(SELECT name FROM pg_catalog.pg_cursor() WHERE is_holdable)), pg_catalog.pg_my_temp_schema(), pg_catalog.pg_conf_load_time()`
	valueSeparator = "\x1f"
	// configurationLoadTimeOID is that of pg_conf_load_time in every version.
	configurationLoadTimeOID = 2034
)

// stateSnapshot is the result of snapshotQuery.
type stateSnapshot struct {
	// values has those of names, and then those of customNames. An undefined setting is empty.
	names, customNames, values []string
	objects                    string
	hasTemporarySchema         bool
	// loadTime changes when the process reloads its configuration.
	loadTime string
}

// isAmbiguous is true if a value contains valueSeparator.
func (s *stateSnapshot) isAmbiguous() bool { return len(s.values) != len(s.names)+len(s.customNames) }

// findValue returns nil unless s, which may be nil, shows that the setting name is defined.
func (s *stateSnapshot) findValue(name string) []byte {
	if s == nil || s.isAmbiguous() {
		return nil
	}
	index := slices.Index(s.names, name)
	if customIndex := slices.Index(s.customNames, name); customIndex >= 0 {
		index = len(s.names) + customIndex
	}
	if index < 0 || s.values[index] == "" {
		return nil
	}
	return []byte(s.values[index])
}

// listAssignableNames returns the built-in settings that a session can assign and that can change its results.
func (d *Driver) listAssignableNames() ([]string, error) {
	if names := d.assignableNames.Load(); names != nil {
		return *names, nil
	}
	rows, err := queryRows[struct{ Name string }](d, assignableNamesQuery, privilegedResultSettings, transactionSettings)
	if err != nil {
		return nil, err
	}
	names := []string{"role", "session_authorization"}
	for _, row := range rows {
		names = append(names, row.Name)
	}
	d.assignableNames.Store(&names)
	return names, nil
}

// takeSnapshot returns nil if the server rejects a query.
func (s *Session) takeSnapshot(server io.ReadWriter) (*stateSnapshot, error) {
	names, err := s.driver.listAssignableNames()
	if err != nil {
		return nil, nil //nolint:nilerr // The capture lists the whole state instead.
	}
	var customNames []string
	for _, captured := range s.state.Settings {
		if !storedcode.IsBuiltinSetting(captured.Name) && !storedcode.IsEncodingDependent(captured.Name) {
			customNames = append(customNames, captured.Name)
		}
	}
	var requests batch
	requests.closeInternalStatement()
	requests.addQuery(snapshotQuery, strings.Join(slices.Concat(names, customNames), " "), valueSeparator)
	result, err := s.runTransaction(server, &requests)
	if result.err != nil {
		return nil, nil //nolint:nilerr // As above.
	} else if err != nil {
		return nil, err
	}
	row := result.rows[0]
	return &stateSnapshot{
		names: names, customNames: customNames, values: strings.Split(string(row[0]), valueSeparator),
		objects: string(row[1]), hasTemporarySchema: string(row[2]) != "0", loadTime: string(row[3]),
	}, nil
}

// confirmSnapshot returns the last snapshot of a process that has run no request since, or nil if a reload may have outdated it.
func (s *Session) confirmSnapshot(server io.ReadWriter) (*stateSnapshot, error) {
	previous := s.process.snapshot
	// A function call cannot follow disableDeferrable.
	if previous == nil || s.process.isReadOnlyByDefault {
		return nil, nil
	}
	var requests batch
	requests.addFunctionCall(configurationLoadTimeOID)
	results, err := s.runBatch(server, &requests)
	if err != nil || len(results[0].rows) == 0 || string(results[0].rows[0][0]) != previous.loadTime {
		return nil, err
	}
	return previous, nil
}

// replaceSnapshot returns how much has changed between the last snapshot and current. names are the changed built-in settings.
func (s *Session) replaceSnapshot(current *stateSnapshot) (change sqlscan.Change, names []string) {
	previous := s.process.snapshot
	s.process.snapshot = current
	if previous == nil || current == nil || current.hasTemporarySchema || current.objects != previous.objects ||
		current.isAmbiguous() || previous.isAmbiguous() {
		return sqlscan.ChangeAny, nil
	}
	for index, name := range current.names {
		// The server shows only six digits of a floating-point setting.
		_, isReal := s.process.realAddresses[name]
		if current.values[index] != previous.values[index] || isReal && findSetting(s.state.Settings, name) >= 0 {
			names = append(names, name)
		}
	}
	// Only the source of a setting tells an assignment from a reload.
	if slices.ContainsFunc(s.state.Settings, func(captured setting) bool { return captured.followsReloads() && slices.Contains(names, captured.Name) }) {
		return sqlscan.ChangeAny, nil
	} else if len(names) > 0 {
		change = sqlscan.ChangeNamedSettings
	}
	return change, names
}
