package verification

import (
	"context"
	"fmt"

	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
)

// untrustedObjectQuery names an object in the expressions of a relation's indexes or statistics that no superuser owns.
const untrustedObjectQuery = `SELECT coalesce(min(pg_describe_object(refclassid, refobjid, 0)), '') FROM pg_depend JOIN pg_roles r ON r.oid = CASE refclassid
		WHEN 'pg_proc'::regclass THEN (SELECT proowner FROM pg_proc WHERE oid = refobjid)
		WHEN 'pg_operator'::regclass THEN (SELECT oprowner FROM pg_operator WHERE oid = refobjid)
		WHEN 'pg_type'::regclass THEN (SELECT typowner FROM pg_type t WHERE oid = refobjid
			AND NOT EXISTS (SELECT FROM pg_type e WHERE e.oid IN (t.oid, t.typelem) AND typtype = 'e')) END
	WHERE NOT rolsuper AND (classid, objid) IN (
		SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = $1::int8::oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
		UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = $1::int8::oid)`

// freezeDefinition returns nil if the superuser may plan a query of t until releaseDefinition. The planner evaluates the
// constant parts of a relation's index and statistics expressions. The guard's transaction never commits: its COMMENT only takes the
// lock that excludes new indexes and statistics.
func (d *databaseComparison) freezeDefinition(ctx context.Context, t table) error {
	// The replica role keeps event triggers from running. The short deadlock_timeout makes autovacuum yield its lock.
	const begin = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL session_replication_role = replica; " +
		"SET LOCAL lock_timeout = 900; SET LOCAL deadlock_timeout = 5"
	if _, err := d.guard.Exec(ctx, begin); err != nil {
		return err
	}
	if name, err := adminpool.LockRelationName(ctx, d.guard, t.OID); err != nil {
		return err
	} else if name != t.Name {
		return errReplaced
	}
	kind := "TABLE"
	if t.IsView {
		kind = "MATERIALIZED VIEW"
	}
	if _, err := d.guard.PgConn().Exec(ctx, fmt.Sprintf("COMMENT ON %s %s IS NULL", kind, t.Name)).ReadAll(); err != nil {
		return err
	}
	var object string
	if err := d.guard.QueryRow(ctx, untrustedObjectQuery, t.OID).Scan(&object); err != nil || object == "" {
		return err
	}
	return fmt.Errorf("a query would run code of %s, which an index or statistics use, as the superuser; make a superuser its owner", object)
}

func (d *databaseComparison) releaseDefinition(ctx context.Context) error {
	if d.guard == nil || d.guard.PgConn().TxStatus() == 'I' {
		return nil
	}
	_, err := d.guard.Exec(ctx, "ROLLBACK")
	return err
}
