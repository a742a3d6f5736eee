package mysql

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// A server fixes the precision of a division in a table's definition when a session opens that table, and then lends the open table to
// other sessions. A standby evaluates the division again for each row. So no session may open such a table under its own precision.

const precisionRefusal = "replicas would round a division in a table's definition differently; leave " + statement.PrecisionName + " unchanged"

// divisionCache has the tables with a division in a generated column, an index or a CHECK.
type divisionCache struct {
	// needsRepair is set once a session may have opened one under its own precision.
	needsRepair atomic.Bool

	mutex  sync.Mutex
	tables []string
	readAt time.Time
}

func (c *capture) listDivisionTables(ctx context.Context) ([]string, error) {
	cache := &c.divisions
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.readAt.After(time.Unix(0, c.schemaChangedAt.Load()).Add(schemaChangeDelay)) {
		return cache.tables, nil
	}
	startedAt, selection := time.Now(), "SELECT "+qualifyColumns("TABLE_SCHEMA", "TABLE_NAME")+", 1 FROM information_schema."
	found, err := readPairs(ctx, c.server.admin, selection+"COLUMNS WHERE LOCATE(' / ', GENERATION_EXPRESSION) UNION ALL "+
		selection+"STATISTICS WHERE LOCATE(' / ', EXPRESSION) UNION ALL "+
		selection+"CHECK_CONSTRAINTS JOIN information_schema.TABLE_CONSTRAINTS USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME) WHERE LOCATE(' / ', CHECK_CLAUSE)")
	if err != nil {
		return nil, err
	}
	cache.tables, cache.readAt = slices.Sorted(maps.Keys(found)), startedAt
	return cache.tables, nil
}

// mayHaveDivision is true after a failure to find out.
func (c *capture) mayHaveDivision() bool {
	ctx, cancel := context.WithTimeout(c.ctx, tableLookupTimeout)
	defer cancel()
	tables, err := c.listDivisionTables(ctx)
	if err != nil {
		slog.Warn("cannot list the tables with a division", "server", c.server.Address, "error", err)
	}
	return err != nil || len(tables) > 0
}

// findPrecisionRefusal returns "" unless a request with effects would give a division another result than on the standbys.
func (c *capture) findPrecisionRefusal(effects statement.Effects) string {
	isChanged := effects.SetsGlobalPrecision || effects.SetsPrecision && effects.OpensTables
	if isChanged && (effects.DefinesDivision || c.mayHaveDivision()) || effects.DefinesDivision && c.log.GetProperties()[globalPrefix+statement.PrecisionName] != "" {
		return precisionRefusal
	}
	return ""
}

// repairDivisions closes the tables that a session may have opened under its own precision, and requests their comparison.
func (c *capture) repairDivisions(ctx context.Context, changes txlog.Properties) error {
	if !c.divisions.needsRepair.Swap(false) {
		return nil
	}
	tables, err := c.listDivisionTables(ctx)
	if err != nil {
		c.divisions.needsRepair.Store(true)
	}
	if len(tables) == 0 {
		return err
	}
	for _, table := range tables {
		changes[comparisonPrefix+table] = newComparisonID()
	}
	// After the timeout of a lock, each table is closed by its last user.
	if err := c.server.runStatements(ctx, "FLUSH NO_WRITE_TO_BINLOG TABLES "+strings.Join(tables, ", ")); !isServerError(err) {
		return err
	}
	return nil
}
