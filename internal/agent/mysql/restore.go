package mysql

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	mysqldriver "github.com/go-sql-driver/mysql"

	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// restoreProperties gives a standby that has applied the whole log the last primary's properties. What the server refuses does not
// prevent the promotion, and becomes a finding. It returns the value for assignmentKey.
func (e *Engine) restoreProperties(ctx context.Context, running *server, properties txlog.Properties) (unloggedAt string, err error) {
	objects, objectsErr := running.readObjects(ctx)
	if properties[completeKey] == "" { // An earlier release has written the log.
		objects = nil
	}
	events, eventsErr := running.listEventChanges(ctx, properties)
	err = errors.Join(objectsErr, eventsErr)
	var statements []string
	if objects != nil {
		statements = listObjectChanges(objects, selectPrefix(properties, objectPrefix))
	}
	if statements = append(statements, events...); len(statements) > 0 {
		err = errors.Join(err, running.allowAdminWrites(ctx), running.runUnlogged(ctx, statements...))
	}
	err = errors.Join(err, running.restoreCounters(ctx, selectPrefix(properties, counterPrefix)))
	unloggedAt, globalsErr := e.restoreGlobals(ctx, running, properties)
	if err = errors.Join(err, globalsErr); isServerError(err) && unloggedAt != "" {
		slog.Error("the new primary lacks some state of the previous one", "resource", e.Resource.Name, "error", err)
		running.restoreFailure.Store(new(strings.ReplaceAll(err.Error(), "\n", "; ")))
		return unloggedAt, nil
	}
	running.restoreFailure.Store(nil)
	return unloggedAt, err
}

// isServerError reports whether err, and each error that it joins, is a server's answer.
func isServerError(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return !slices.ContainsFunc(joined.Unwrap(), func(part error) bool { return !isServerError(part) })
	}
	_, isAnswer := errors.AsType[*mysqldriver.MySQLError](err)
	return isAnswer
}

// listObjectChanges returns the statements that turn one result of readObjects into another.
func listObjectChanges(actual, expected map[string]string) (statements []string) {
	for _, removal := range slices.Sorted(maps.Keys(actual)) {
		if actual[removal] != expected[removal] {
			statements = append(statements, removal)
		}
	}
	for _, removal := range slices.Sorted(maps.Keys(expected)) {
		if actual[removal] != expected[removal] {
			statements = append(statements, expected[removal])
		}
	}
	return statements
}

// listEventChanges returns the statements that give each event the last primary's status. ALTER EVENT also stores the session's
// account, SQL mode and character set, so they supply the event's own.
func (s *server) listEventChanges(ctx context.Context, properties txlog.Properties) (statements []string, err error) {
	rows, err := s.admin.QueryContext(ctx, `SELECT EVENT_SCHEMA, EVENT_NAME, STATUS, DEFINER, SQL_MODE, CHARACTER_SET_CLIENT, COLLATION_CONNECTION FROM information_schema.EVENTS`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var name statement.Name
		var status, definer, sqlMode, charset, collation string
		if err := rows.Scan(&name.Schema, &name.Object, &status, &definer, &sqlMode, &charset, &collation); err != nil {
			return nil, err
		}
		expected, index := properties[eventPrefix+name.String()], strings.LastIndexByte(definer, '@')
		if expected == status || index < 0 || expected != "ENABLED" && status != "ENABLED" || expected == "" {
			continue
		}
		action := "DISABLE"
		if expected == "ENABLED" {
			action = "ENABLE"
		}
		text := fmt.Sprintf("ALTER DEFINER = %s@%s EVENT %s %s", statement.QuoteName(definer[:index]), statement.QuoteName(definer[index+1:]), name, action)
		statements = append(statements, fmt.Sprintf("SET sql_mode = '%s', character_set_client = '%s', collation_connection = '%s'", sqlMode, charset, collation), text)
	}
	if len(statements) > 0 {
		statements = append(statements, "SET sql_mode = '', NAMES utf8mb4 COLLATE utf8mb4_general_ci")
	}
	return statements, rows.Err()
}

// allowAdminWrites leaves a standby read-only for the clients. The server would resume the scheduler of a former primary.
func (s *server) allowAdminWrites(ctx context.Context) error {
	return s.runStatements(ctx, "SET GLOBAL event_scheduler = OFF", "SET GLOBAL super_read_only = OFF")
}

// runUnlogged attempts each of statements with sql_log_bin = 0. On a primary, that causes a comparison of the replicas.
func (s *server) runUnlogged(ctx context.Context, statements ...string) error {
	if len(statements) == 0 {
		return nil
	}
	connection, err := s.admin.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	if _, err = connection.ExecContext(ctx, "SET sql_log_bin = 0"); err != nil {
		return err
	}
	for _, text := range statements {
		if _, failure := connection.ExecContext(ctx, text); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", text, failure))
		}
	}
	if _, failure := connection.ExecContext(ctx, "SET sql_log_bin = 1"); failure != nil {
		err = errors.Join(err, failure, connection.Raw(func(any) error { return driver.ErrBadConn }))
	}
	return err
}
