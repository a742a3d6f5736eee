package session

import (
	"io"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
)

// Code that exists only between two reads of the catalog can change any state, and leaves no trace in the session's SQL. Listing
// the whole state in every hold is too slow, so a session that has run requests is compared with a snapshot.

const (
	assignableNamesQuery = `SELECT name FROM pg_settings WHERE (context = 'user' OR name = ANY ($1)) AND name !~ '\.' AND name <> ALL ($2)`

	// snapshotQuery returns the values of the settings in $1, and a summary of the other state. It runs under the client's search_path.
	snapshotQuery = `
SELECT pg_catalog.array_to_string(ARRAY(SELECT pg_catalog.current_setting(pg_catalog.string_to_table($1, ' '), true)), $2, ''),
	pg_catalog.concat(ARRAY(SELECT prepare_time FROM pg_catalog.pg_prepared_statement() WHERE from_sql), ARRAY(SELECT pg_catalog.pg_listening_channels()),
		ARRAY(SELECT name FROM pg_catalog.pg_cursor() WHERE is_holdable)), pg_catalog.pg_my_temp_schema()`
	valueSeparator = "\x1f"
)

// stateSnapshot is the result of snapshotQuery.
type stateSnapshot struct {
	names, values      []string
	objects            string
	hasTemporarySchema bool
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
	var requests batch
	requests.closeInternalStatement()
	requests.addQuery(snapshotQuery, strings.Join(names, " "), valueSeparator)
	result, err := s.runTransaction(server, &requests)
	if result.err != nil {
		return nil, nil //nolint:nilerr // As above.
	} else if err != nil {
		return nil, err
	}
	row := result.rows[0]
	return &stateSnapshot{names, strings.Split(string(row[0]), valueSeparator), string(row[1]), string(row[2]) != "0"}, nil
}

// compareSnapshot takes a new snapshot, and returns how much has changed since the last one. names are the changed settings.
func (s *Session) compareSnapshot(server io.ReadWriter) (change sqlscan.Change, names []string, err error) {
	previous := s.process.snapshot
	current, err := s.takeSnapshot(server)
	s.process.snapshot = current
	if previous == nil || current == nil || current.hasTemporarySchema || current.objects != previous.objects ||
		len(current.values) != len(current.names) || len(previous.values) != len(current.names) {
		return sqlscan.ChangeAny, nil, err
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
		return sqlscan.ChangeAny, nil, nil
	} else if len(names) > 0 {
		change = sqlscan.ChangeNamedSettings
	}
	return change, names, nil
}
