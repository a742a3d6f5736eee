package storedcode

import (
	"context"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/eventtrigger"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"

	"github.com/jackc/pgx/v5"
)

// catalogVersionQuery returns a value that changes with everything that definitionsQuery reads. It ignores
// TRUNCATE, and temporary tables, whose code is in the SQL of the only session that can run it. It also returns the
// oldest transaction whose changes it may not have seen.
const catalogVersionQuery = `
SELECT count(*) || ' ' || coalesce(bit_xor(hashoidextended(oid, hashtext(version))), 0), pg_snapshot_xmin(pg_current_snapshot())::xid::text FROM (
	SELECT oid, xmin::text, 0::oid FROM pg_proc UNION ALL SELECT oid, relname::text COLLATE "default", oid FROM pg_class
	UNION ALL SELECT oid, xmin::text, ev_class FROM pg_rewrite UNION ALL SELECT oid, xmin::text, tgrelid FROM pg_trigger
	UNION ALL SELECT oid, xmin::text, polrelid FROM pg_policy UNION ALL SELECT oid, xmin::text, adrelid FROM pg_attrdef
	UNION ALL SELECT oid, xmin::text, conrelid FROM pg_constraint UNION ALL SELECT inhrelid, xmin || ' ' || inhparent, inhrelid FROM pg_inherits
	UNION ALL SELECT oid, xmin::text, 0::oid FROM pg_type WHERE typtype IN ('d', 'r')
	UNION ALL SELECT refobjid, objid || ' ' || objsubid, objid FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND objsubid > 0
	UNION ALL SELECT oid, xmin::text, 0::oid FROM pg_event_trigger UNION ALL SELECT oid, xmin::text, stxrelid FROM pg_statistic_ext
	UNION ALL SELECT oid, xmin::text, 0::oid FROM pg_operator UNION ALL SELECT oid, xmin::text, 0::oid FROM pg_cast
	UNION ALL SELECT oid, xmin::text, 0::oid FROM pg_amproc) AS rows(oid, version, relation)
WHERE oid >= 16384 AND relation NOT IN (SELECT oid FROM pg_class WHERE relpersistence = 't')`

// additionsQuery reports whether a catalog of catalogVersionQuery has a row from transaction $1 or a later one. It
// is several times faster, and misses only removals, which give no session new state.
var additionsQuery = func() string {
	const isRecentSQL = "age(xmin) <= (SELECT age($1::text::xid)) AND age(xmin) >= 0"
	conditions := []string{"EXISTS (SELECT FROM pg_description WHERE objoid = 0 AND " + isRecentSQL + ")"}
	for catalog := range strings.FieldsSeq(`pg_proc pg_class pg_rewrite pg_trigger pg_policy pg_attrdef pg_constraint pg_inherits pg_type
		pg_event_trigger pg_statistic_ext pg_operator pg_cast pg_amproc pg_depend`) {
		conditions = append(conditions, "EXISTS (SELECT FROM "+catalog+" WHERE "+isRecentSQL+")")
	}
	return "SELECT " + strings.Join(conditions, " OR ")
}()

// definitionsQuery returns the fields of definitionRow. pg_depend gives the references between
// objects, but omits built-in functions and function bodies. An expression is deparsed only if it
// calls one of the built-in functions that package sqlscan knows, because deparsing locks its table.
// A condition is 1 for sqlscan.ConditionWrite and 2 for sqlscan.ConditionDDL.
const definitionsQuery = `
WITH builtins AS MATERIALIZED (
	SELECT oid, proname, prosrc FROM pg_proc WHERE oid < 16384 AND proname ~
	'^(set_config|setseed|currval|lastval|pg_backup_start|pg_replication_origin_session_setup|ts_stat|ts_rewrite|(query|table|schema|database)_to_xml.*)$'),
patterns(pattern) AS MATERIALIZED (
	SELECT ':(funcid (' || string_agg(oid::text, '|') || ')|relid ' || 'pg_settings'::regclass::oid || ') ' FROM builtins),
parts(catalog, oid, relation, type, condition, tree) AS MATERIALIZED (
	SELECT tableoid, oid, ev_class, 0::oid, (ev_type <> '1')::int, concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
	UNION ALL SELECT tableoid, oid, tgrelid, 0, 1, tgqual::text FROM pg_trigger WHERE NOT tgisinternal OR tgfoid >= 16384
	UNION ALL SELECT tableoid, oid, polrelid, 0, 0, concat(polqual, polwithcheck) FROM pg_policy
	UNION ALL SELECT tableoid, oid, adrelid, 0, 1, adbin::text FROM pg_attrdef
	UNION ALL SELECT tableoid, oid, conrelid, contypid, (conrelid <> 0)::int, conbin::text FROM pg_constraint WHERE oid >= 16384 AND contype <> 'f'
	UNION ALL SELECT tableoid, oid, stxrelid, 0, 0, NULL FROM pg_statistic_ext
	UNION ALL SELECT pg_class.tableoid, oid, coalesce(indrelid, oid), 0, 0, NULL FROM pg_class LEFT JOIN pg_index ON indexrelid = oid
		WHERE oid >= 16384 AND relkind NOT IN ('S', 't')
	UNION ALL SELECT tableoid, oid, 0, oid, 0, typdefaultbin::text FROM pg_type WHERE oid >= 16384),
objects(catalog, oid, name, kind, condition, tree) AS MATERIALIZED (
	SELECT catalog, parts.oid, coalesce(relname, typname), CASE type WHEN 0 THEN 'relation' ELSE 'type' END, condition, tree
		FROM parts LEFT JOIN pg_class ON pg_class.oid = relation LEFT JOIN pg_type ON pg_type.oid = type
	UNION ALL SELECT tableoid, oid, proname, CASE WHEN proargtypes[0] >= 16384 THEN 'attribute' ELSE 'function' END, 0, NULL FROM pg_proc
		WHERE oid >= 16384 AND NOT (pronamespace = 'pg_catalog'::regnamespace AND starts_with(proname, '` + eventtrigger.NamePrefix + `'))
	UNION ALL SELECT tableoid, oid, evtname, 'implicit', 2 * (evtevent <> 'login')::int, NULL FROM pg_event_trigger
		WHERE NOT starts_with(evtname, '` + eventtrigger.NamePrefix + `')
	UNION ALL SELECT tableoid, oid, oprname, 'implicit', 0, ':funcid ' || oprcode::oid || ' ' FROM pg_operator WHERE oid >= 16384
	UNION ALL SELECT tableoid, oid, 'cast', 'implicit', 0, ':funcid ' || castfunc || ' ' FROM pg_cast WHERE oid >= 16384
	UNION ALL SELECT tableoid, oid, 'operator class', 'implicit', 0, NULL FROM pg_amproc WHERE oid >= 16384)
SELECT name::text, kind, condition, '', '', '', false, array_agg(DISTINCT referenced::text) FROM (
	SELECT dependent.name, dependent.kind, dependent.condition, referenced.name
		FROM pg_depend JOIN objects AS dependent ON (dependent.catalog, dependent.oid) = (classid, objid)
		JOIN objects AS referenced ON (referenced.catalog, referenced.oid) = (refclassid, refobjid)
		WHERE refclassid IN ('pg_proc'::regclass, 'pg_class'::regclass, 'pg_type'::regclass)
	UNION ALL SELECT parent.relname, 'relation', condition, child.relname FROM (
		SELECT inhparent, inhrelid, 0 FROM pg_inherits
		UNION ALL SELECT confrelid, conrelid, 1 FROM pg_constraint WHERE contype = 'f' AND concat(confupdtype, confdeltype) ~ '[cnd]'
	) AS edges(parent_oid, child_oid, condition) JOIN pg_class AS parent ON parent.oid = parent_oid JOIN pg_class AS child ON child.oid = child_oid
) AS edges(name, kind, condition, referenced) WHERE name <> referenced GROUP BY name, kind, condition
UNION ALL SELECT name, kind, condition, '', coalesce(CASE catalog
		WHEN 'pg_rewrite'::regclass THEN pg_get_ruledef(oid)
		WHEN 'pg_trigger'::regclass THEN pg_get_triggerdef(oid)
		WHEN 'pg_constraint'::regclass THEN pg_get_constraintdef(oid)
		WHEN 'pg_policy'::regclass THEN (SELECT concat_ws(';', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE oid = objects.oid)
		WHEN 'pg_attrdef'::regclass THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE oid = objects.oid)
		WHEN 'pg_type'::regclass THEN (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = objects.oid)
	END, 'EXECUTE unknown'), '', false, '{}'
	FROM objects WHERE tree ~ (TABLE patterns)
UNION ALL SELECT name, kind, 0, '(' || oidvectortypes(proargtypes) || ')', concat_ws(E'\n;', prosrc, pg_get_expr(proargdefaults, 0),
		CASE WHEN prosqlbody::text ~ (TABLE patterns) THEN pg_get_function_sqlbody(oid) END,
		(SELECT string_agg('SET LOCAL ' || split_part(setting, '=', 1), ';') FROM unnest(proconfig) AS setting),
		(SELECT string_agg(builtins.proname || '(unknown)', ';') FROM builtins WHERE builtins.prosrc = pg_proc.prosrc
			OR builtins.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn)),
		CASE WHEN probin IS NOT NULL AND prosrc ~ '^(crosstab|connectby|check_foreign_key|xpath_table)' THEN 'EXECUTE unknown' END),
	coalesce(probin, (SELECT handler.probin FROM pg_language JOIN pg_proc AS handler ON handler.oid = lanplcallfoid WHERE pg_language.oid = pg_proc.prolang), ''),
	provolatile = 'v', '{}'
	FROM objects JOIN pg_proc USING (oid) LEFT JOIN pg_aggregate ON aggfnoid = oid WHERE catalog = 'pg_proc'::regclass`

// definitionRow is one piece of stored code, and the object whose use runs it.
type definitionRow struct {
	Name, Kind string
	Required   sqlscan.Conditions
	// Signature and Library are empty unless the object is a function.
	Signature, Text, Library string
	IsVolatile               bool
	References               []string
}

// readDefinitions summarizes the stored code of a database, and lists the libraries of its functions.
func readDefinitions(ctx context.Context, connection *pgx.Conn, set *CatalogSet) (definitions []*sqlscan.Summary, libraries []string, err error) {
	rows, _ := connection.Query(ctx, definitionsQuery)
	definitions, err = pgx.CollectRows(rows, func(result pgx.CollectableRow) (*sqlscan.Summary, error) {
		row, err := pgx.RowToStructByPos[definitionRow](result)
		if row.Library != "" && !slices.Contains(libraries, row.Library) {
			libraries = append(libraries, row.Library)
		}
		return row.summarizeCode(set), err
	})
	return definitions, libraries, err
}

// pureModules are those whose volatile functions change no setting. The code of plpgsql is scanned.
var pureModules = []string{"plpgsql", "uuid", "pgcrypto", "moddatetime", "autoinc", "insert_username"}

func (row definitionRow) summarizeCode(set *CatalogSet) *sqlscan.Summary {
	summary := sqlscan.SummarizeBody([]byte(row.Text))
	if module := GetModuleName(row.Library); row.Library != "" && !slices.Contains(pureModules, module) && (row.IsVolatile || !set.IsStatelessModule(module)) {
		summary.Change = sqlscan.ChangeAny
	}
	if GetModuleName(row.Library) == "pg_trgm" {
		summary.Thresholds = nil // The text is the symbol set_limit, whose callers have the value.
	}
	// A name from a parameter is computed, and the client's encoding may differ from the catalog's.
	if len(summary.NameParameters) > 0 || slices.ContainsFunc(summary.SettingNames, IsEncodingDependent) {
		summary.HiddenState = sqlscan.UnknownSettings
	}
	if row.Kind == "relation" && slices.Contains(summary.References, sqlscan.HashName([]byte("pg_settings"))) {
		summary.AssignsStringSyntax = true // An UPDATE of such a view assigns a setting.
	}
	for _, name := range row.References {
		summary.References = append(summary.References, sqlscan.HashName([]byte(name)))
	}
	names := []sqlscan.Name{sqlscan.HashName([]byte(row.Name))}
	switch row.Kind {
	case "implicit":
		names[0] = sqlscan.ImplicitName
	case "relation", "attribute":
		names = append(names, sqlscan.ComputedName)
	case "type":
		names = append(names, sqlscan.ComputedName, sqlscan.UserTypeName)
	}
	summary.DefinedNames, summary.Required, summary.ObjectName = names, row.Required, row.Name+row.Signature
	return summary
}
