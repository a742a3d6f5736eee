package slots

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
)

// dropTimeout limits how long a standby that does not answer delays the replies after a drop that the WAL lacks.
const dropTimeout = 500 * time.Millisecond

// SaveDrops returns once the drop of each slot is in the WAL of a majority. If the origins cannot be changed now, it writes tombstones, and leaves
// the origins to the next round. It then also has the standbys drop their copies, since a successor of 8fd8432b reads no tombstone.
func (s *Server) SaveDrops(ctx context.Context, standbys Standbys) error {
	s.recording.Lock()
	defer s.recording.Unlock()
	if !s.HasPendingDrop() {
		return nil
	}
	if err := s.recordSlotsLocked(ctx, nil, standbys.SaveLog); err == nil || s.hasUnsavedOrigins || ctx.Err() != nil {
		return err
	}
	incarnations, err := s.readMarkers()
	if err != nil {
		return err
	}
	// This fails if the origins cannot even be read, as during VACUUM FULL.
	if s.writeTombstones(ctx, incarnations) == nil {
		if _, err := standbys.SaveLog(ctx); err != nil {
			return err
		}
	}
	names := slices.Collect(maps.Keys(incarnations))
	if previous := s.lastOrder.Load(); previous != nil {
		order := *previous
		order.Slots = slices.DeleteFunc(slices.Clone(order.Slots), func(slot api.LogicalSlot) bool { return !slices.Contains(names, slot.Name) })
		ctx, cancel := context.WithTimeout(ctx, dropTimeout)
		defer cancel()
		standbys.BroadcastOrder(ctx, order)
	}
	s.trackedNames.Store(&names)
	return nil
}

// A tombstone is a line with the name of an origin whose slot was dropped, in the comment on pg_global. That is a row of another
// shared catalog, which no dump contains. Names are not used again, so an outdated line has no effect.
const (
	tombstonesQuery = "SELECT shobj_description(oid, 'pg_tablespace') FROM pg_tablespace WHERE spcname = 'pg_global'"
	// liveOriginsQuery lists the origins without a tombstone.
	liveOriginsQuery = "SELECT roname FROM pg_replication_origin EXCEPT SELECT string_to_table((" + tombstonesQuery + "), chr(10))"
)

// writeTombstones replaces the tombstones with one for each origin that is not of incarnations.
func (s *Server) writeTombstones(ctx context.Context, incarnations map[string]string) error {
	const query = `SELECT format('COMMENT ON TABLESPACE pg_global IS %L', string_agg(roname, chr(10)))
		FROM pg_replication_origin WHERE starts_with(roname, $1) AND roname <> ALL ($2)`
	originNames := []string{}
	for name, incarnation := range incarnations {
		originNames = append(originNames, formatOriginName(name, cmp.Or(incarnation, inheritedIncarnation)))
	}
	return pgx.BeginTxFunc(ctx, s.Pool, pgx.TxOptions{BeginQuery: beginQuery}, func(transaction pgx.Tx) error {
		var statement string
		err := transaction.QueryRow(ctx, query, originPrefix, originNames).Scan(&statement)
		if err == nil {
			_, err = transaction.Exec(ctx, statement, pgx.QueryExecModeSimpleProtocol)
		}
		return err
	})
}

func removeTombstones(ctx context.Context, transaction pgx.Tx) error {
	var hasTombstone bool
	err := transaction.QueryRow(ctx, "SELECT starts_with(("+tombstonesQuery+"), $1) IS TRUE", originPrefix).Scan(&hasTombstone)
	if hasTombstone {
		_, err = transaction.Exec(ctx, "COMMENT ON TABLESPACE pg_global IS NULL")
	}
	return err
}
