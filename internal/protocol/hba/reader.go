package hba

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// ManagedRuleSuffix ends each line that siteshift adds. Such a line applies to no client.
const ManagedRuleSuffix = " # siteshift"

// PhysicalReplication takes the position of the database for a connection that has none.
const PhysicalReplication = ""

// MethodAmbiguous replaces the method of a rule whose meaning pg_hba_file_rules does not show.
const MethodAmbiguous = "a quoted keyword"

// DistinguishedNameOption is among a Rule's Options, although pg_hba_file_rules omits it.
const DistinguishedNameOption = "clientname=DN"

const (
	codeInvalidEncoding = "22021"
	codeUndefinedFile   = "58P01"
)

const (
	contentQuery = `SELECT pg_read_binary_file(current_setting('hba_file'))`
	// The view has the column file_name from PostgreSQL 16 on. A line with a fatal error has no type.
	rulesQuery = `
WITH rules AS MATERIALIZED (
	SELECT row_number() OVER () AS ordinal, *, coalesce(to_jsonb(rule) ->> 'file_name', current_setting('hba_file')) AS file
	FROM pg_hba_file_rules AS rule)
SELECT line_number, coalesce(type, ''), database, user_name, coalesce(address, ''), coalesce(netmask, ''), coalesce(auth_method, ''), options,
	file, CASE WHEN ordinal = min(ordinal) OVER (PARTITION BY file) THEN pg_read_binary_file(file) END
FROM rules ORDER BY ordinal`
	// The casts truncate the names as a login does. Membership ignores that a superuser has every role.
	roleQuery = `
WITH RECURSIVE memberships(oid) AS (
	SELECT oid FROM pg_authid WHERE rolname = $1::text::name
	UNION SELECT roleid FROM pg_auth_members JOIN memberships ON member = memberships.oid),
patterns(token) AS (SELECT unnest($3::text[]) WHERE current_setting('server_version_num')::int >= 160000)
SELECT $1::text::name::text, $2::text::name::text,
	coalesce((SELECT rolpassword FROM pg_authid WHERE rolname = $1::text::name AND coalesce(rolvaliduntil > now(), true)), ''),
	array(SELECT rolname::text FROM pg_authid JOIN memberships USING (oid)),
	array(SELECT token FROM patterns WHERE $1::text::name ~ substr(token, 2)),
	array(SELECT token FROM patterns WHERE $2::text::name ~ substr(token, 2))`
)

// Reader reads policies from one server. The zero value is ready, and safe for concurrent use.
type Reader struct {
	// Versions is for pg_hba.conf.
	Versions VersionWatcher
	// PrepareFiles, if set, runs before each read of the server's files. Its calls do not overlap.
	PrepareFiles func()

	// mutex keeps a burst of logins from taking every connection of the pool.
	mutex sync.Mutex
	// lastRules stay in force while the file is missing, has an error or has no entry, as they do in the server.
	lastRules []Rule
	// readVersion is the version of the files at the last read.
	readVersion uint64
	// lastReadAt is the start of the last successful read, which serves every login that began before it.
	lastReadAt time.Time
	// policies were read after lastReadAt. They are keyed by user and database.
	policies map[[2]string]Policy
}

// ReadPolicy returns the policy of user and database. admin connects as a superuser.
func (r *Reader) ReadPolicy(ctx context.Context, admin *pgxpool.Pool, user, database string) (policy Policy, err error) {
	calledAt := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if startedAt := time.Now(); r.lastReadAt.Before(calledAt) {
		if err = r.updateRules(ctx, admin); err != nil {
			return policy, err
		}
		r.lastReadAt, r.policies = startedAt, map[[2]string]Policy{}
	}
	key := [2]string{user, database}
	policy, found := r.policies[key]
	if !found {
		policy, err = selectPolicy(ctx, admin, r.lastRules, user, database)
		if err == nil {
			r.policies[key] = policy
		}
	}
	return policy, err
}

// RefreshRules reads the rules without a login.
func (r *Reader) RefreshRules(ctx context.Context, admin *pgxpool.Pool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.updateRules(ctx, admin)
}

func selectPolicy(ctx context.Context, admin *pgxpool.Pool, rules []Rule, user, database string) (policy Policy, err error) {
	var patterns, roles, userPatterns, databasePatterns []string
	for _, rule := range rules {
		for _, token := range slices.Concat(rule.Databases, rule.Users) {
			if strings.HasPrefix(token, "/") {
				patterns = append(patterns, token)
			}
		}
	}
	err = admin.QueryRow(ctx, roleQuery, user, database, patterns).Scan(&user, &database, &policy.Secret, &roles, &userPatterns, &databasePatterns)
	if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure && failure.Code == codeInvalidEncoding {
		return policy, nil
	} else if err != nil {
		return policy, err
	}
	for _, rule := range rules {
		// An ambiguous rule applies if either reading does, and then admits nobody.
		isAmbiguous := rule.Method == MethodAmbiguous
		matchesDatabase := func(token string) bool {
			switch {
			case database == PhysicalReplication:
				return token == "replication"
			case token == "all" || isAmbiguous && token == database:
				return true
			case token == "sameuser":
				return database == user
			case token == "samerole" || token == "samegroup":
				return slices.Contains(roles, database)
			}
			return token == database && token != "replication" || slices.Contains(databasePatterns, token)
		}
		matchesUser := func(token string) bool {
			if role, isGroup := strings.CutPrefix(token, "+"); isGroup {
				return slices.Contains(roles, role) || isAmbiguous && token == user
			}
			return token == "all" || token == user || slices.Contains(userPatterns, token)
		}
		if slices.ContainsFunc(rule.Databases, matchesDatabase) && slices.ContainsFunc(rule.Users, matchesUser) {
			policy.Rules = append(policy.Rules, rule)
		}
	}
	return policy, nil
}

// ruleRow is a row of rulesQuery. Only the first row of each file has its content.
type ruleRow struct {
	Rule
	FileName    string
	FileContent []byte
}

var errChanged = errors.New("pg_hba.conf has changed while it was being read")

func (r *Reader) updateRules(ctx context.Context, admin *pgxpool.Pool) (err error) {
	const maxAttemptCount = 4
	for range maxAttemptCount {
		if err = r.tryUpdateRules(ctx, admin); !errors.Is(err, errChanged) {
			break
		}
	}
	return err
}

func (r *Reader) tryUpdateRules(ctx context.Context, admin *pgxpool.Pool) error {
	var before, after []byte
	var ruleRows []ruleRow
	var batch pgx.Batch
	batch.Queue(contentQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&before) })
	batch.Queue(rulesQuery).Query(func(rows pgx.Rows) (err error) {
		ruleRows, err = pgx.CollectRows(rows, pgx.RowToStructByPos[ruleRow])
		return err
	})
	batch.Queue(contentQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&after) })
	version := r.Versions.GetVersion()
	if r.PrepareFiles != nil {
		r.PrepareFiles()
	}
	err := admin.SendBatch(ctx, &batch).Close()
	failure, isFailure := errors.AsType[*pgconn.PgError](err)
	isMissing := isFailure && failure.Code == codeUndefinedFile
	if err != nil && !isMissing {
		return err
	}
	if !bytes.Equal(before, after) || r.Versions.GetVersion() != version {
		return errChanged
	}
	// Nothing is known of such a version, so it may refuse any login that lastRules admit.
	if r.Versions.hasLoadedBetween(r.readVersion, version) {
		r.lastRules = nil
	}
	r.readVersion = version
	if isMissing && r.lastRules == nil {
		return err
	}
	if index := slices.IndexFunc(ruleRows, func(row ruleRow) bool { return row.Type == "" }); index >= 0 {
		if r.lastRules != nil {
			return nil
		}
		return fmt.Errorf("pg_hba.conf has an error in line %d", ruleRows[index].LineNumber)
	}
	var rules []Rule
	fileLines := map[string][]string{}
	for _, row := range ruleRows {
		if row.FileContent != nil {
			fileLines[row.FileName] = strings.Split(string(row.FileContent), "\n")
		}
		text := joinContinuedLines(fileLines[row.FileName], row.LineNumber)
		if hasAmbiguousToken(text) {
			row.Method = MethodAmbiguous
		}
		if hasToken(text, DistinguishedNameOption) {
			row.Options = append(row.Options, DistinguishedNameOption)
		}
		if !strings.HasSuffix(text, ManagedRuleSuffix) {
			rules = append(rules, row.Rule)
		}
	}
	if len(rules) > 0 {
		r.lastRules = rules
	}
	return nil
}
