package postgres

import (
	"context"
	"fmt"
)

// objectIDBatchSize is VAR_OID_PREFETCH, the number of OIDs that one WAL record reserves.
const objectIDBatchSize = 8192

// skipObjectIDs follows a failover. The previous primary does not flush its reservation of OIDs before it names relation files after
// them. It may so rejoin without a rewind, and would replay a new relation with such an OID into its old file.
func (e *Engine) skipObjectIDs(ctx context.Context) error {
	const query = `SELECT pg_catalog.count(pg_catalog.pg_nextoid('pg_catalog.pg_am', 'oid', 'pg_catalog.pg_am_oid_index')) FROM pg_catalog.generate_series(1, $1::int)`
	if _, err := e.Pool.Exec(ctx, query, objectIDBatchSize); err != nil {
		return fmt.Errorf("skip the OIDs that the previous primary may have used: %w", err)
	}
	return nil
}
