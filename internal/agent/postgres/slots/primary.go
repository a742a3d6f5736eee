package slots

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// Standbys is a primary's access to the other replicas.
type Standbys interface {
	// BroadcastOrder returns an entry for every replica, which is nil if that has not answered.
	BroadcastOrder(ctx context.Context, order api.SlotOrder) map[string]*api.SlotReport
	SendOrder(ctx context.Context, agent string, order api.SlotOrder) (*api.SlotReport, error)
	// CanRestart reports whether commits and elections can do without the replica on agent for a moment.
	CanRestart(agent string, reports map[string]*api.SlotReport) bool
	// GetSavedPosition returns a position of the primary's timeline that is on a majority.
	GetSavedPosition() domain.Position
	// SaveLog returns the end of the primary's log once that is on a majority.
	SaveLog(ctx context.Context) (domain.Position, error)
	// DownloadSegment returns the WAL segment name of the first of agents that has it.
	DownloadSegment(ctx context.Context, agents []string, name string, size domain.LSN) ([]byte, error)
}

// Replicator replicates the slots of a primary for one epoch.
type Replicator struct {
	Server   *Server
	Standbys Standbys

	// reports are those of the last round, and nil before the first.
	reports map[string]*api.SlotReport
	// isIdle is set while no replica has a copy or a horizon slot.
	isIdle bool
	// hasAllWAL is set once no slot has lacked a segment.
	hasAllWAL bool
}

// IsDecodingEnabled reports whether the server can have logical slots. That changes only at a restart.
func (s *Server) IsDecodingEnabled(ctx context.Context) (isEnabled bool, err error) {
	err = s.Pool.QueryRow(ctx, "SELECT current_setting('wal_level') = 'logical'").Scan(&isEnabled)
	return isEnabled, err
}

// RunRound advances every copy, and gives each standby that can restart those that it lacks.
func (r *Replicator) RunRound(ctx context.Context) error {
	existing, err := r.Server.listSlots(ctx)
	if err != nil || len(existing) == 0 && r.isIdle {
		return err
	}
	originals := slices.DeleteFunc(slices.Clone(existing), func(slot localSlot) bool { return !slot.IsValid })
	r.Server.recording.Lock()
	recordErr := r.Server.recordSlotsLocked(ctx, existing, r.Standbys.SaveLog)
	r.Server.recording.Unlock()
	order := api.SlotOrder{Position: r.Standbys.GetSavedPosition()}
	order.CatalogXmin, err = r.computeHorizon(ctx, originals)
	if err == nil {
		err = r.Server.setHorizon(ctx, order.CatalogXmin)
	}
	// A standby drops each copy that the order omits.
	incarnations, markerErr := r.Server.readMarkers()
	if err := errors.Join(err, markerErr); err != nil {
		return err
	}
	for _, slot := range originals {
		if incarnation, isReplicated := incarnations[slot.Name]; isReplicated {
			slot.Incarnation = incarnation
			order.Slots = append(order.Slots, slot.LogicalSlot)
			delete(incarnations, slot.Name)
		}
	}
	// The others are placeholders, or the server has invalidated them.
	order.LostNames = slices.Sorted(maps.Keys(incarnations))
	r.reports = r.Standbys.BroadcastOrder(ctx, order)
	r.Server.lastOrder.Store(&order)
	catalogXmins, isComplete := r.listReportedXmins()
	r.isIdle = order.CatalogXmin == 0 && isComplete && len(catalogXmins)+len(order.LostNames) == 0 && recordErr == nil
	return errors.Join(recordErr, r.fetchMissingWAL(ctx, originals), r.sendMissingCopies(ctx, order), r.joinFailures())
}

func (r *Replicator) listReportedXmins() (catalogXmins []uint64, isComplete bool) {
	isComplete = r.reports != nil
	for _, report := range r.reports {
		if report == nil {
			isComplete = false
		} else {
			catalogXmins = append(catalogXmins, report.CatalogXmins...)
		}
	}
	return catalogXmins, isComplete
}

// computeHorizon returns the lowest catalog_xmin that a slot of any replica may have, or zero without originals.
func (r *Replicator) computeHorizon(ctx context.Context, originals []localSlot) (uint64, error) {
	if len(originals) == 0 {
		return 0, nil
	}
	catalogXmins, isComplete := r.listReportedXmins()
	for _, slot := range originals {
		catalogXmins = append(catalogXmins, slot.CatalogXmin)
	}
	horizon := slices.Min(catalogXmins)
	if isComplete {
		return horizon, nil
	}
	const query = `SELECT $2::int8 + least(0, min((catalog_xmin::text::int8 - $2::int8)::bit(32)::int4))::int8 FROM pg_replication_slots WHERE slot_name = $1`
	err := r.Server.Pool.QueryRow(ctx, query, HorizonSlotName, int64(horizon)).Scan(&horizon)
	return horizon, err
}

func (r *Replicator) sendMissingCopies(ctx context.Context, order api.SlotOrder) (err error) {
	for _, agent := range slices.Sorted(maps.Keys(r.reports)) {
		previous := r.reports[agent]
		if previous == nil || !previous.IsStreaming || !r.Standbys.CanRestart(agent, r.reports) {
			continue
		}
		order.Files, err = r.readMissingFiles(order.Slots, previous.Names)
		if err != nil {
			return err
		}
		if len(order.Files) == 0 {
			continue
		}
		// The files may refer to any part of the log so far.
		order.Position, err = r.Standbys.SaveLog(ctx)
		if err != nil {
			return err
		}
		report, err := r.Standbys.SendOrder(ctx, agent, order)
		r.reports[agent] = report
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Replicator) readMissingFiles(originals []api.LogicalSlot, presentNames []string) (missing []api.SlotFiles, err error) {
	for _, slot := range originals {
		if slices.Contains(presentNames, slot.Name) {
			continue
		}
		files, err := r.Server.readFiles(slot.Name)
		if err != nil {
			return nil, fmt.Errorf("slot %s: %w", slot.Name, err)
		}
		files.Incarnation = slot.Incarnation
		missing = append(missing, files)
	}
	return missing, nil
}

func (r *Replicator) joinFailures() (err error) {
	for _, agent := range slices.Sorted(maps.Keys(r.reports)) {
		if report := r.reports[agent]; report != nil {
			for _, name := range slices.Sorted(maps.Keys(report.Failures)) {
				err = errors.Join(err, fmt.Errorf("slot %s on %s: %s", name, agent, report.Failures[name]))
			}
		}
	}
	return err
}
