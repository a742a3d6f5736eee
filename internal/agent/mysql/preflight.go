package mysql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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

var restoreCheck = check{
	name: settingsCheck.name, problem: "this server has refused some state of the previous primary", remedy: "correct the cause, and evacuate its agent",
}

const (
	userTablesSource = ` FROM information_schema.TABLES WHERE TABLE_TYPE = 'BASE TABLE' AND TABLE_SCHEMA NOT IN ('mysql', 'performance_schema') AND `
	userTablesQuery  = "SELECT CONCAT(TABLE_SCHEMA, '.', TABLE_NAME)" + userTablesSource
)

// keyCheck blocks only an adoption.
var (
	engineCheck = check{"mysql_engine", userTablesQuery + "ENGINE <> 'InnoDB'", "a copy would lack the rows of these tables", "run ALTER TABLE ... ENGINE = InnoDB"}
	keyCheck    = check{
		"mysql_primary_key", userTablesQuery + `(TABLE_SCHEMA, TABLE_NAME) NOT IN
			(SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.KEY_COLUMN_USAGE WHERE CONSTRAINT_NAME = 'PRIMARY')`,
		"a standby scans these tables for each change, and orders their rows differently", "add a primary key",
	}
)

// waivableChecks concern a failover too, so an adoption needs them as well.
var waivableChecks = []check{
	{
		"mysql_event", `SELECT CONCAT(EVENT_SCHEMA, '.', EVENT_NAME) FROM information_schema.EVENTS WHERE STATUS <> 'DISABLED'`,
		"a change of the primary can skip or interrupt a run of these scheduled events", "run them as jobs, or waive mysql_event",
	},
	{
		"mysql_xa", `SELECT XID_GTRID FROM performance_schema.events_transactions_current WHERE XA_STATE IS NOT NULL AND XID_FORMAT_ID IS NOT NULL AND STATE = 'ACTIVE'
			AND XID_GTRID NOT LIKE 'MySQLXid%'`,
		"XA transactions are in use, and their coordinator must find the prepared ones through the proxy", "point its recovery at the proxy, and waive mysql_xa",
	},
	{
		"mysql_account_host", `SELECT CONCAT(User, '@', Host) FROM mysql.user WHERE Host NOT IN ('%', '', 'localhost') AND account_locked = 'N'`,
		"the server sees the agent's address, so these accounts work only if their hosts include the clients and the agents of both sites",
		"widen them with RENAME USER, or waive mysql_account_host if they do",
	},
	{
		"mysql_account_login", `SELECT CONCAT(User, '@', Host) FROM mysql.user WHERE Host <> 'localhost' AND account_locked = 'N' AND (ssl_type IN ('X509', 'SPECIFIED')
			OR plugin NOT IN ('caching_sha2_password', 'mysql_native_password', 'sha256_password', 'mysql_no_login', 'auth_socket'))`,
		"these accounts need a client certificate or another authentication plugin, and so cannot log in through an agent",
		"run ALTER USER ... IDENTIFIED WITH caching_sha2_password BY ... REQUIRE SSL, or waive mysql_account_login if no client uses them",
	},
}

// ListFindings returns what a handoff of the primary would lose or change.
func (e *Engine) ListFindings(ctx context.Context) (findings []domain.Finding, err error) {
	running, err := e.getReadyServer()
	if err != nil {
		return nil, err
	}
	addFinding := func(c check, names string) {
		if names != "" {
			findings = append(findings, e.newFinding(c, names))
		}
	}
	changedNames, err := running.listChangedSettings(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", settingsCheck.name, err)
	}
	addFinding(settingsCheck, strings.Join(changedNames, ", "))
	if failure := running.restoreFailure.Load(); failure != nil {
		addFinding(restoreCheck, *failure)
	}
	if c := e.capture.Load(); c != nil {
		addFinding(comparisonCheck, c.describeComparisons())
	}
	for _, c := range append([]check{engineCheck, keyCheck}, waivableChecks...) {
		names, err := running.describeObjects(ctx, c)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.name, err)
		}
		addFinding(c, names)
		if primary := e.capture.Load(); primary != nil && c == engineCheck && names != "" {
			primary.conversionRequestedAt.Store(time.Now().UnixNano())
		}
	}
	return findings, nil
}

// newFinding takes the objects that c has found. The finding does not block if there is none.
func (e *Engine) newFinding(c check, names string) domain.Finding {
	isBlocking := names != "" && c != keyCheck && !slices.Contains(e.ListWaivers(), c.name)
	return domain.Finding{Name: c.name, Message: c.problem + ": " + names, Remedy: c.remedy, Blocking: isBlocking}
}

// listChangedSettings returns those that a client has set to another global value than the server had at its start or its adoption.
func (s *server) listChangedSettings(ctx context.Context) ([]string, error) {
	found, err := s.readAssignments(ctx)
	roleNames := []string{schedulerName, "gtid_purged", "read_only", "super_read_only", waitSettingName}
	return slices.DeleteFunc(found.changedNames, func(name string) bool { return slices.Contains(roleNames, name) }), err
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

// dataChecks decide whether data can be adopted.
var dataChecks = []check{
	engineCheck, keyCheck,
	{
		query:   "SELECT FILE_NAME FROM information_schema.FILES WHERE FILE_NAME NOT LIKE './%'",
		problem: "a copy would not get files outside the data directory", remedy: "move their tables into it, with ALTER TABLE ... TABLESPACE = innodb_file_per_table",
	},
	{
		query:   "SELECT NAME FROM information_schema.INNODB_TABLESPACES WHERE ENCRYPTION = 'Y'",
		problem: "a copy would lack the keys of the tablespaces", remedy: "decrypt them, and encrypt the disks instead",
	},
}

// describeObjects returns "" if the query of c finds nothing.
func (s *server) describeObjects(ctx context.Context, c check) (string, error) {
	names, err := s.listNames(ctx, fmt.Sprintf("%s ORDER BY 1 LIMIT %d", c.query, maxNamedObjectCount))
	return strings.Join(names, ", "), err
}

func (s *server) listProblems(ctx context.Context, checks []check) (problems []string, err error) {
	for _, c := range checks {
		names, err := s.describeObjects(ctx, c)
		if err != nil {
			return problems, err
		}
		if names != "" {
			problems = append(problems, fmt.Sprintf("%s: %s; %s", c.problem, names, c.remedy))
		}
	}
	return problems, nil
}

func (s *server) checkTables(ctx context.Context) error {
	problems, err := s.listProblems(ctx, dataChecks)
	if len(problems) > 0 {
		return fmt.Errorf("%w: %s", engine.ErrNeedsOperator, strings.Join(problems, "; "))
	}
	return err
}
