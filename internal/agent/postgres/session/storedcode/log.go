package storedcode

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/eventtrigger"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
)

// Code can be created, used and dropped between two reads of the catalog. Only a session's memory then has the names of the custom
// settings that it has left. Where the agent may not read that memory, the definition log keeps each definition from its own transaction on.
//
// The log is in pg_description, which reaches the standbys, and which no publication or dump includes. It is as public as the definitions.
// A record has the objoid 0, its Unix time as classoid, a random objsubid, and a JSON array of definitionRow.

// LogTriggerName is the name of LogTrigger.
const LogTriggerName = eventtrigger.NamePrefix + "definition_log"

// LogTrigger writes the definition log. It must not call random(), whose sequence belongs to the client.
var LogTrigger = eventtrigger.Trigger{ID: 1, Name: LogTriggerName, Cleanup: "DELETE FROM pg_description WHERE objoid = 0", Statement: `
IF NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE objid <> 0 AND schema_name IS DISTINCT FROM 'pg_temp') THEN RETURN; END IF;
WITH changed(catalog, id) AS MATERIALIZED (SELECT classid::regclass::text, objid FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp'),
relations(id) AS (SELECT DISTINCT CASE catalog
	WHEN 'pg_class' THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = id), id)
	WHEN 'pg_rewrite' THEN (SELECT ev_class FROM pg_rewrite WHERE oid = id) WHEN 'pg_trigger' THEN (SELECT tgrelid FROM pg_trigger WHERE oid = id)
	WHEN 'pg_policy' THEN (SELECT polrelid FROM pg_policy WHERE oid = id) END FROM changed),
definitions(name, kind, required, signature, text) AS (
	SELECT relname, 'relation', required, '', text FROM relations JOIN pg_class ON pg_class.oid = id AND relpersistence <> 't', LATERAL (
		SELECT (ev_type <> '1')::int, CASE ev_type WHEN '1' THEN pg_get_viewdef(id) ELSE pg_get_ruledef(oid) END FROM pg_rewrite WHERE ev_class = id
		UNION ALL SELECT 1, pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = id AND NOT tgisinternal
		UNION ALL SELECT 0, concat_ws(';', pg_get_expr(polqual, id), pg_get_expr(polwithcheck, id)) FROM pg_policy WHERE polrelid = id
		UNION ALL SELECT 1, pg_get_expr(adbin, id) FROM pg_attrdef WHERE adrelid = id
		UNION ALL SELECT 1, pg_get_expr(conbin, id) FROM pg_constraint WHERE conrelid = id
		UNION ALL SELECT 0, pg_get_expr(indexprs, id) FROM pg_index WHERE indrelid = id
		UNION ALL SELECT 0, pg_get_expr(indpred, id) FROM pg_index WHERE indrelid = id) AS parts(required, text)
	UNION ALL SELECT typname, 'type', 0, '', concat_ws(';', pg_get_expr(typdefaultbin, 0), (SELECT string_agg(pg_get_expr(conbin, 0), ';') FROM pg_constraint WHERE contypid = id))
		FROM changed JOIN pg_type ON catalog = 'pg_type' AND oid = id
	UNION ALL SELECT oprname, 'implicit', 0, '', oprcode || '(unknown)' FROM changed JOIN pg_operator ON catalog = 'pg_operator' AND oid = id
	UNION ALL SELECT 'cast', 'implicit', 0, '', castfunc::regproc || '(unknown)' FROM changed JOIN pg_cast ON catalog = 'pg_cast' AND oid = id
	UNION ALL SELECT proname, CASE WHEN proargtypes[0] >= 16384 THEN 'attribute' ELSE 'function' END, 0, '(' || oidvectortypes(proargtypes) || ')', concat_ws(E'\n;',
			CASE prosrc WHEN 'set_config_by_name' THEN 'set_config(unknown)' ELSE prosrc END, pg_get_expr(proargdefaults, 0), pg_get_function_sqlbody(id),
			(SELECT string_agg('SET LOCAL ' || split_part(setting, '=', 1), ';') FROM unnest(proconfig) AS setting),
			(SELECT concat_ws('(unknown);', aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn, '') FROM pg_aggregate WHERE aggfnoid = id))
		FROM changed JOIN pg_proc ON catalog = 'pg_proc' AND oid = id)
INSERT INTO pg_description SELECT 0, extract(epoch FROM clock_timestamp())::int8::oid, hashtext(gen_random_uuid()::text), json_agg(definitions)::text
	FROM definitions WHERE text <> '' HAVING count(*) > 0`}

const (
	// isExpiredSQL leaves the agents of the standbys a day to read a record.
	isExpiredSQL = `classoid::int8 < extract(epoch FROM now()) - 86400`
	// logQuery returns the keys of all records, the contents of those that are not among $1, whether the log is active, and whether to delete records.
	logQuery = `SELECT coalesce(array_agg(key), '{}'), coalesce(array_agg(description) FILTER (WHERE key <> ALL (coalesce($1::text[], '{}'))), '{}'),
		EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '` + LogTriggerName + `' AND evtenabled = 'A'),
		coalesce(bool_or(` + isExpiredSQL + `), false) AND NOT pg_is_in_recovery()
	FROM pg_description, concat(classoid, ' ', objsubid) AS key WHERE objoid = 0`
)

// logState is the result of one read of the definition log.
type logState struct {
	keys     []string
	added    []*sqlscan.Summary
	isActive bool
}

// readLog summarizes the records whose keys are not among knownKeys.
func readLog(ctx context.Context, connection *pgx.Conn, set *CatalogSet, knownKeys []string) (log logState, err error) {
	var records []string
	var hasExpiredRecord bool
	if err := connection.QueryRow(ctx, logQuery, knownKeys).Scan(&log.keys, &records, &log.isActive, &hasExpiredRecord); err != nil {
		return log, err
	}
	for _, record := range records {
		var rows []definitionRow
		if err := json.Unmarshal([]byte(record), &rows); err != nil {
			return log, fmt.Errorf("a row of pg_description with objoid 0 is no record of %s: %w", LogTriggerName, err)
		}
		for _, row := range rows {
			log.added = append(log.added, row.summarizeCode(set))
		}
	}
	if hasExpiredRecord {
		_, _ = connection.Exec(ctx, "DELETE FROM pg_description WHERE objoid = 0 AND "+isExpiredSQL) // The next read repeats it.
	}
	return log, nil
}

// RequireLog makes each later login wait for the definition log, whatever NeedsLog returns.
func (s *CatalogSet) RequireLog() { s.isLogRequired.Store(true) }

// startLog returns once code shows that the definition log is active, unless it is not needed, or a standby's primary has not installed it.
func (c *Catalog) startLog(code *Code) {
	s := c.set
	if !code.loggedSince.IsZero() || s.InstallLog == nil || !s.isLogRequired.Load() && !s.NeedsLog() {
		return
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), waitTimeout, errSlowRead)
	defer cancel()
	if _, err := s.installations.Run(ctx, func() (struct{}, error) {
		ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
		defer cancel()
		return struct{}{}, s.InstallLog(ctx)
	}); err != nil {
		slog.Warn("a new session may be closed at the next handoff", "database", c.database, "error", err)
	}
	c.sampleCode(ctx)
}

// IsLogged reports whether code has every definition that has existed since the login.
func (u *Usage) IsLogged(code *Code) bool {
	return !code.loggedSince.IsZero() && !u.connectedAt.Before(code.loggedSince)
}
