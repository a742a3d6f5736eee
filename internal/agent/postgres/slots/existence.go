package slots

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// PostgreSQL logs neither the creation nor the drop of a slot. A replication origin is a row of a shared catalog that no dump contains, so
// one for each slot puts both into the WAL. Its name ends with the slot's incarnation, which the marker files of the slot and its copies hold too.
const (
	originPrefix = "siteshift slot "
	// inheritedIncarnation is given to a slot whose marker release cc449ca has left empty.
	inheritedIncarnation = "inherited"
	// abandonedIncarnation is given to a slot that a former primary has never replicated. No origin has it.
	abandonedIncarnation  = "abandoned"
	promotionQueryTimeout = 5 * time.Second
	// DROP SUBSCRIPTION can hold the lock on the origins while it waits for the reply to its drop of a slot in the same server.
	beginQuery = "BEGIN; SET LOCAL lock_timeout = 200; SET LOCAL synchronous_commit = local"
)

func formatOriginName(name, incarnation string) string {
	return originPrefix + name + " " + incarnation
}

// ReadIncarnation tells a slot from an earlier one of its name. It returns "" if none is recorded.
func (s *Server) ReadIncarnation(name string) (string, error) {
	return files.ReadIfPresent(s.getSlotPath(name, markerFileName))
}

// ReadIncarnations returns the incarnation of each replicated slot.
func (s *Server) ReadIncarnations() (map[string]string, error) { return s.readMarkers() }

// DropUnrecordedSlots must run between a promotion and the first client. It drops the copies whose originals were dropped.
func (s *Server) DropUnrecordedSlots(ctx context.Context) error {
	const query = "SELECT pg_drop_replication_slot($1) WHERE $2 NOT IN (" + liveOriginsQuery + ")"
	ctx, cancel := context.WithTimeout(ctx, promotionQueryTimeout)
	defer cancel()
	incarnations, err := s.readMarkers()
	for name, incarnation := range incarnations {
		if incarnation != "" {
			_, dropErr := s.Pool.Exec(ctx, query, name, formatOriginName(name, incarnation))
			err = errors.Join(err, dropErr)
		}
	}
	return err
}

// AbandonUnmarkedSlots is for a former primary that follows another one. Its logical slots without a marker would pass for those that
// a user has created on a standby, although nothing retains their catalog rows. The next order or promotion drops them.
func (s *Server) AbandonUnmarkedSlots() error {
	names, err := s.ListNames()
	for _, name := range names {
		if s.IsReplicated(name) {
			continue
		}
		state, readErr := os.ReadFile(s.getSlotPath(name, stateFileName))
		// A physical slot has no confirmed position.
		if confirmedLSN, _ := pgdata.ParseSlotConfirmedLSN(state); confirmedLSN != 0 {
			readErr = durable.WriteFile(s.getSlotPath(name, markerFileName), []byte(abandonedIncarnation))
		}
		err = errors.Join(err, readErr)
	}
	return err
}

// TrackDrops makes HasPendingDrop cover the present slots of a primary, or none.
func (s *Server) TrackDrops(isPrimary bool) {
	var names []string
	if isPrimary {
		// The next round adds those that are unreadable now.
		names, _ = s.listReplicatedNames()
	}
	s.trackedNames.Store(&names)
}

// HasPendingDrop reports whether a failover could bring a dropped slot back. Without slots it makes no system call.
func (s *Server) HasPendingDrop() bool {
	names := s.trackedNames.Load()
	return names != nil && slices.ContainsFunc(*names, func(name string) bool { return !s.IsReplicated(name) })
}

// recordSlotsLocked makes the origins those of the replicated slots and of originals. It marks a new slot only once saveLog has returned,
// so that every later primary has the origin of each copy.
func (s *Server) recordSlotsLocked(ctx context.Context, originals []localSlot, saveLog func(context.Context) (domain.Position, error)) error {
	const query = `SELECT CASE WHEN roname IS NULL THEN pg_replication_origin_create(expected)::text ELSE pg_replication_origin_drop(roname)::text END
		FROM (SELECT roname FROM pg_replication_origin WHERE starts_with(roname, $1)) AS origins FULL JOIN unnest($2::text[]) AS expected ON roname = expected
		WHERE roname IS NULL OR expected IS NULL`
	marked, err := s.readMarkers()
	if err != nil {
		return err
	}
	incarnations := maps.Clone(marked)
	for _, slot := range originals {
		if incarnation, isMarked := marked[slot.Name]; !isMarked {
			incarnations[slot.Name] = rand.Text()
		} else if incarnation == "" {
			incarnations[slot.Name] = inheritedIncarnation
		}
	}
	var originNames []string
	for name, incarnation := range incarnations {
		originNames = append(originNames, formatOriginName(name, incarnation))
	}
	err = pgx.BeginTxFunc(ctx, s.Pool, pgx.TxOptions{BeginQuery: beginQuery}, func(transaction pgx.Tx) error {
		result, err := transaction.Exec(ctx, query, originPrefix, originNames)
		s.hasUnsavedOrigins = s.hasUnsavedOrigins || result.RowsAffected() > 0
		return err
	})
	if err == nil && s.hasUnsavedOrigins {
		_, err = saveLog(ctx)
	}
	if err != nil {
		return err
	}
	s.hasUnsavedOrigins = false
	for name, incarnation := range incarnations {
		if marked[name] != incarnation {
			err = errors.Join(err, durable.WriteFile(s.getSlotPath(name, markerFileName), []byte(incarnation)))
		}
	}
	s.trackedNames.Store(new(slices.Collect(maps.Keys(incarnations))))
	return err
}

// removeMarkers keeps a later adoption from taking the slots of a primary without origins for dropped ones.
func (s *Server) removeMarkers() error {
	s.recording.Lock()
	defer s.recording.Unlock()
	s.TrackDrops(false)
	names, err := s.listReplicatedNames()
	for _, name := range names {
		err = errors.Join(err, files.RemoveIfPresent(s.getSlotPath(name, markerFileName)), durable.SyncDirectory(s.getSlotPath(name)))
	}
	return err
}

// RemoveOrigins follows RemoveManagedSlots on a detached primary, once that runs.
func RemoveOrigins(ctx context.Context, admin *pgx.Conn) error {
	return pgx.BeginTxFunc(ctx, admin, pgx.TxOptions{BeginQuery: beginQuery}, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, "SELECT pg_replication_origin_drop(roname) FROM pg_replication_origin WHERE starts_with(roname, $1)", originPrefix)
		if err != nil {
			return err
		}
		return removeTombstones(ctx, transaction)
	})
}
