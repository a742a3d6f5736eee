package slots

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"siteshift.example/siteshift/internal/platform/durable"
)

// Many consumers create their slot if it does not exist, and would so skip the changes of one that a promotion has lost or the server has invalidated. A placeholder is
// a physical slot of that name, which can be neither decoded nor created again. It has the slot's marker, so its origin stays until it is dropped.

// CreatePlaceholders must run between a promotion and the first client.
func (s *Server) CreatePlaceholders(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, promotionQueryTimeout)
	defer cancel()
	incarnations, err := s.ReadMissingIncarnations(ctx)
	for name, incarnation := range incarnations {
		slog.Error("no replica has offered a logical replication slot; drop its placeholder, and give the consumer a new snapshot", "slot", name)
		_, createErr := s.Pool.Exec(ctx, "SELECT pg_create_physical_replication_slot($1)", name)
		if createErr == nil {
			createErr = durable.WriteFile(s.getSlotPath(name, markerFileName), []byte(incarnation))
		}
		err = errors.Join(err, createErr)
	}
	return err
}

// listPlaceholders returns the physical slots among the marked ones. It makes no query if all of those are in logicalSlots.
func (s *Server) listPlaceholders(ctx context.Context, marked map[string]string, logicalSlots []localSlot) (names []string, err error) {
	const query = "SELECT array(SELECT slot_name::text FROM pg_replication_slots WHERE slot_type = 'physical' AND slot_name::text = ANY ($1))"
	candidates := maps.Clone(marked)
	for _, slot := range logicalSlots {
		delete(candidates, slot.Name)
	}
	if len(candidates) > 0 {
		err = s.Pool.QueryRow(ctx, query, slices.Collect(maps.Keys(candidates))).Scan(&names)
	}
	return names, err
}

// dropPlaceholders frees the names on a former primary, for the copies of later slots. Its next promotion creates those that are still needed.
func (s *Server) dropPlaceholders(ctx context.Context, logicalSlots []localSlot) error {
	marked, err := s.readMarkers()
	if err != nil {
		return err
	}
	names, err := s.listPlaceholders(ctx, marked, logicalSlots)
	for _, name := range names {
		_, dropErr := s.Pool.Exec(ctx, "SELECT pg_drop_replication_slot($1) WHERE pg_is_in_recovery()", name)
		err = errors.Join(err, dropErr)
	}
	return err
}
