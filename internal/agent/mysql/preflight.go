package mysql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	maxNamedObjectCount = 5
	persistedFileName   = "mysqld-auto.cnf"
)

// check is one kind of finding. Its query returns a name for each object.
type check struct{ name, query, problem, remedy string }

var settingsCheck = check{
	name: "mysql_setting", problem: "SET GLOBAL or SET PERSIST has changed these settings on this server only",
	remedy: "put them into the resource's settings and restart its agents, or set them back",
}

var checks = []check{
	{
		"mysql_event", `SELECT CONCAT(EVENT_SCHEMA, '.', EVENT_NAME) FROM information_schema.EVENTS WHERE STATUS <> 'DISABLED'`,
		"these scheduled events do not run on another primary", "run them as jobs, or waive the finding and run ALTER EVENT ... ENABLE after each change of the primary",
	},
	{
		"mysql_xa", `SELECT XID_GTRID FROM performance_schema.events_transactions_current WHERE XA_STATE IS NOT NULL AND XID_FORMAT_ID IS NOT NULL AND STATE = 'ACTIVE'
			AND XID_GTRID NOT LIKE 'MySQLXid%'`,
		"XA transactions are in use, and their coordinator must find the prepared ones through the proxy", "point its recovery at the proxy, and waive the finding",
	},
	{
		"mysql_account_host", `SELECT CONCAT(User, '@', Host) FROM mysql.user WHERE Host NOT IN ('%', '', 'localhost') AND account_locked = 'N'`,
		"the server sees the agent's address, so these accounts work only if their hosts include the clients and the agents of both sites",
		"widen them with RENAME USER, or waive the finding if they do",
	},
}

// ListFindings returns what a handoff of the primary would lose or change.
func (e *Engine) ListFindings(ctx context.Context) (findings []domain.Finding, err error) {
	running, err := e.getReadyServer()
	if err != nil {
		return nil, err
	}
	addFinding := func(c check, names []string) {
		if len(names) > 0 {
			message := c.problem + ": " + strings.Join(names, ", ")
			findings = append(findings, domain.Finding{Name: c.name, Message: message, Remedy: c.remedy, Blocking: !slices.Contains(e.ListWaivers(), c.name)})
		}
	}
	changedNames, err := running.listChangedSettings(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", settingsCheck.name, err)
	}
	addFinding(settingsCheck, changedNames)
	for _, c := range checks {
		names, err := running.listNames(ctx, fmt.Sprintf("%s ORDER BY 1 LIMIT %d", c.query, maxNamedObjectCount))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.name, err)
		}
		addFinding(c, names)
	}
	return findings, nil
}

// listChangedSettings returns those that a client has set to another global value than the server had at its start.
func (s *server) listChangedSettings(ctx context.Context) (names []string, err error) {
	assignments, err := s.listNames(ctx, `SELECT CONCAT(VARIABLE_NAME, '=', COALESCE(VARIABLE_VALUE, '')) FROM performance_schema.global_variables
		WHERE VARIABLE_NAME IN (SELECT VARIABLE_NAME FROM performance_schema.variables_info WHERE VARIABLE_SOURCE IN ('DYNAMIC', 'PERSISTED'))
		AND VARIABLE_NAME NOT IN ('gtid_purged', 'read_only', 'super_read_only', 'rpl_semi_sync_source_enabled') ORDER BY 1`)
	for _, assignment := range assignments {
		if name, value, _ := strings.Cut(assignment, "="); value != s.Defaults[name] {
			names = append(names, name)
		}
	}
	return names, err
}

// checkPersistedSettings refuses data whose settings of SET PERSIST would silently cease to apply.
func (e *Engine) checkPersistedSettings() error {
	content, err := files.ReadIfPresent(e.getPath(persistedFileName))
	if strings.Contains(content, `"Value"`) {
		return fmt.Errorf("%w: the other replicas would lack the settings in %s; move them to the resource's settings, and remove that file",
			engine.ErrNeedsOperator, e.getPath(persistedFileName))
	}
	return err
}

func (s *server) listNames(ctx context.Context, query string) (names []string, err error) {
	rows, err := s.admin.QueryContext(ctx, query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var name string
		if err := rows.Scan(&name); err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, rows.Err()
}

// Preflight implements engine.Engine. The log has all the data, and the seal needs no preparation.
func (*Engine) Preflight(context.Context) error { return nil }

// CheckFindings returns the findings that are not waived.
func (e *Engine) CheckFindings(ctx context.Context) error {
	findings, err := e.ListFindings(ctx)
	for _, finding := range findings {
		if finding.Blocking {
			err = errors.Join(err, errors.New(finding.String()))
		}
	}
	return err
}

// adoptionChecks decide whether data can be adopted. requiredSettings keeps such tables from being created afterwards.
var adoptionChecks = []check{
	{query: "ENGINE <> 'InnoDB'", problem: "a copy would lack the rows of", remedy: "run ALTER TABLE ... ENGINE = InnoDB"},
	{
		query:   `NOT EXISTS (SELECT 1 FROM information_schema.COLUMNS c WHERE c.TABLE_SCHEMA = t.TABLE_SCHEMA AND c.TABLE_NAME = t.TABLE_NAME AND COLUMN_KEY = 'PRI')`,
		problem: "the replicas would order the rows differently in", remedy: "add a primary key",
	},
}

func (s *server) checkTables(ctx context.Context) error {
	for _, c := range adoptionChecks {
		names, err := s.listNames(ctx, fmt.Sprintf(`SELECT CONCAT(TABLE_SCHEMA, '.', TABLE_NAME) FROM information_schema.TABLES t
			WHERE TABLE_TYPE = 'BASE TABLE' AND TABLE_SCHEMA NOT IN ('mysql', 'performance_schema') AND %s ORDER BY 1 LIMIT %d`, c.query, maxNamedObjectCount))
		if err == nil && len(names) > 0 {
			err = fmt.Errorf("%w: %s %s; %s", engine.ErrNeedsOperator, c.problem, strings.Join(names, ", "), c.remedy)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
