package session

import (
	"context"
	"slices"
)

// tableInstruments count memory that an open table of MEMORY, MyISAM, MERGE, CSV or ARCHIVE has.
var tableInstruments = []string{
	"memory/memory/HP_INFO", "memory/myisam/MI_INFO", "memory/myisammrg/MYRG_INFO", "memory/csv/Transparent_file", "memory/archive/record_buffer",
}

// The memory of a BLACKHOLE table belongs to no thread. While one is open, any session that owns the definition of a table counts as having it.
// The engine itself has one allocation, and each table two.
const (
	blackholeInstrument  = "memory/blackhole/blackhole_share"
	definitionInstrument = "memory/sql/dd::objects"
	blackholeQuery       = `SELECT THREAD_ID, 'obstacle', 'a temporary table', 0 FROM performance_schema.memory_summary_by_thread_by_event_name FORCE INDEX (PRIMARY)
		WHERE THREAD_ID IN (%[1]s) AND CURRENT_COUNT_USED > 0 AND EVENT_NAME = '` + definitionInstrument + "'"
)

// requiredInstruments are those of the Performance Schema that show locks, statements of PREPARE and temporary tables.
var requiredInstruments = slices.Concat(tableInstruments, []string{
	"wait/lock/metadata/sql/mdl", "statement/abstract/new_packet", "statement/abstract/Query", "statement/sql/prepare_sql", "statement/sp/stmt",
	blackholeInstrument, definitionInstrument,
})

// instrumentation describes the Performance Schema of one server.
type instrumentation struct {
	// generation counts the times that an instrument was found disabled. What a session acquires at such a time never shows.
	generation int
	// hasLostRecords is set if a size limit has kept the server from recording a lock or an allocation.
	hasLostRecords    bool
	hasBlackholeTable bool
}

// enableInstruments enables what an inspection depends on. All of it is enabled by default.
func (s *Server) enableInstruments(ctx context.Context) (instrumentation, error) {
	return s.instrumentation.getValue(func(current instrumentation) (instrumentation, error) {
		selections := map[string]string{
			"setup_instruments": " WHERE ENABLED = 'NO' AND NAME IN " + formatList(requiredInstruments),
			"setup_consumers":   " WHERE ENABLED = 'NO' AND NAME IN ('global_instrumentation', 'thread_instrumentation')",
		}
		// The sizes are read first, since a query of the status visits every thread.
		query := `SELECT '', '', '' FROM performance_schema.global_status WHERE (@@performance_schema_max_metadata_locks <> -1 OR @@performance_schema_max_memory_classes < 470)
			AND VARIABLE_NAME IN ('Performance_schema_metadata_lock_lost', 'Performance_schema_memory_classes_lost') AND VARIABLE_VALUE > 0
			UNION ALL SELECT 'blackhole', '', '' FROM performance_schema.memory_summary_global_by_event_name WHERE CURRENT_COUNT_USED > 1 AND EVENT_NAME = '` + blackholeInstrument + "'"
		for table, selection := range selections {
			query += " UNION ALL SELECT '" + table + "', '', '' FROM performance_schema." + table + selection
		}
		tables := map[string]bool{}
		if err := scanRows(ctx, s.Inspector, query, func(table, _, _ string) { tables[table] = true }); err != nil {
			return current, err
		}
		current.hasLostRecords, current.hasBlackholeTable = tables[""], tables["blackhole"]
		for table, selection := range selections {
			if !tables[table] {
				continue
			}
			// The update must not end with the session that has begun it, or the next one would miss the generation.
			if err := scanRows(context.WithoutCancel(ctx), s.Inspector, "UPDATE performance_schema."+table+" SET ENABLED = 'YES'"+selection, nil); err != nil {
				return current, err
			}
			current.generation++
		}
		return current, nil
	})
}

// findInstrumentProblem returns "" if the Performance Schema has recorded the session since its login.
func (s *Session) findInstrumentProblem() (string, error) {
	switch current, err := s.server.enableInstruments(s.ctx); {
	case err != nil:
		return "", err
	case current.hasLostRecords:
		return "unknown locks or temporary tables; remove the limits performance_schema_max_metadata_locks and performance_schema_max_memory_classes", nil
	case current.generation != s.instrumentGeneration:
		return "unknown locks or temporary tables, because an instrument of the Performance Schema was disabled after its login", nil
	case current.hasBlackholeTable:
		found, err := s.inspectThread(blackholeQuery)
		return found.obstacle, err
	}
	return "", nil
}
