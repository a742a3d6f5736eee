package mysql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
)

const maxNamedObjectCount = 5

// check is one kind of finding. Its query returns a name for each object.
type check struct{ name, query, problem, remedy string }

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
	for _, c := range checks {
		names, err := running.listNames(ctx, fmt.Sprintf("%s ORDER BY 1 LIMIT %d", c.query, maxNamedObjectCount))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.name, err)
		}
		if len(names) > 0 {
			message := c.problem + ": " + strings.Join(names, ", ")
			findings = append(findings, domain.Finding{Name: c.name, Message: message, Remedy: c.remedy, Blocking: !slices.Contains(e.ListWaivers(), c.name)})
		}
	}
	return findings, nil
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

// Preflight implements engine.Engine.
func (e *Engine) Preflight(ctx context.Context) error {
	findings, err := e.ListFindings(ctx)
	for _, finding := range findings {
		if finding.Blocking {
			err = errors.Join(err, errors.New(finding.String()))
		}
	}
	return err
}

// checkStorageEngines decides whether data can be adopted. No other engine's table can be created afterwards.
func (s *server) checkStorageEngines(ctx context.Context) error {
	names, err := s.listNames(ctx, fmt.Sprintf(`SELECT CONCAT(TABLE_SCHEMA, '.', TABLE_NAME) FROM information_schema.TABLES
		WHERE TABLE_TYPE = 'BASE TABLE' AND ENGINE <> 'InnoDB' AND TABLE_SCHEMA NOT IN ('mysql', 'performance_schema') ORDER BY 1 LIMIT %d`, maxNamedObjectCount))
	if err == nil && len(names) > 0 {
		return fmt.Errorf("%w: a copy would lack the rows of %s; run ALTER TABLE ... ENGINE = InnoDB", engine.ErrNeedsOperator, strings.Join(names, ", "))
	}
	return err
}
