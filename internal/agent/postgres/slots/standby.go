package slots

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	// reinstallDelay limits the restarts of a standby on which a copy does not work.
	reinstallDelay = time.Minute
	// codeUndefinedFile is the SQLSTATE for removed WAL.
	codeUndefinedFile = "58P01"
)

// ErrRestartNeeded ends the stream of a standby that has to load new copies, which PostgreSQL does only at its start.
var ErrRestartNeeded = errors.New("the standby restarts to load a logical replication slot")

// ListCopies returns the names of the slots that would continue if this standby were promoted.
func (s *Server) ListCopies() []string {
	// An unreadable copy counts as missing, which declines a handoff.
	names, _ := s.listReplicatedNames()
	return slices.DeleteFunc(names, func(name string) bool { return !s.getInstallationTime(name).IsZero() })
}

// getInstallationTime returns the zero time unless the copy is installed and has not been advanced yet.
func (s *Server) getInstallationTime(name string) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.installedAt[name]
}

// ForgetInstallations precedes a rewind or a copy, whose removal of a new copy is no reason for reinstallDelay.
func (s *Server) ForgetInstallations() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.installedAt)
}

// ApplyOrder makes the copies of a standby that has replayed up to replayed follow order. A failure that concerns one slot is
// in the report.
func (s *Server) ApplyOrder(ctx context.Context, order *api.SlotOrder, replayed domain.Position, host Host) (*api.SlotReport, error) {
	if order.Position.Timeline != replayed.Timeline {
		return nil, fmt.Errorf("the slots are from timeline %d, and this standby is on timeline %d", order.Position.Timeline, replayed.Timeline)
	}
	if !s.applying.TryLock() {
		return nil, errors.New("the previous slot order is still running")
	}
	defer s.applying.Unlock()
	if err := s.setHorizon(ctx, order.CatalogXmin); err != nil {
		return nil, fmt.Errorf("slot %s: %w", HorizonSlotName, err)
	}
	existing, err := s.listSlots(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.dropPlaceholders(ctx, existing); err != nil {
		return nil, err
	}
	report := &api.SlotReport{Failures: map[string]string{}}
	for _, slot := range existing {
		if err := s.updateCopy(ctx, slot, order, replayed.LSN); err != nil {
			report.Failures[slot.Name] = err.Error()
		}
	}
	existing, err = s.listSlots(ctx)
	if err != nil {
		return nil, err
	}
	for _, slot := range existing {
		report.Names = append(report.Names, slot.Name)
		if slot.IsValid && s.IsReplicated(slot.Name) {
			report.CatalogXmins = append(report.CatalogXmins, slot.CatalogXmin)
		}
	}
	if replayed.LSN >= order.Position.LSN {
		s.stageCopies(ctx, order.Files, report, host)
	}
	if !slices.ContainsFunc(order.Slots, func(slot api.LogicalSlot) bool { return !slices.Contains(report.Names, slot.Name) }) {
		// The next order repeats a removal that fails.
		_ = os.RemoveAll(s.getFetchedPath(""))
	}
	return report, nil
}

// updateCopy advances or drops slot. Neither statement has an effect after a promotion.
func (s *Server) updateCopy(ctx context.Context, slot localSlot, order *api.SlotOrder, replayedLSN domain.LSN) error {
	index := slices.IndexFunc(order.Slots, func(original api.LogicalSlot) bool { return original.Name == slot.Name })
	incarnations, err := s.readMarkers()
	if err != nil {
		return err
	}
	switch incarnation, isCopy := incarnations[slot.Name]; {
	case !isCopy && index < 0:
		return nil
	case !isCopy:
		return errors.New("this standby has another slot of that name; drop that one")
	case slot.IsValid && index >= 0 && order.Slots[index].SlotDefinition == slot.SlotDefinition && s.adoptIncarnation(incarnation, order.Slots[index]):
		err := s.advanceCopy(ctx, slot, min(order.Slots[index].ConfirmedLSN, order.Position.LSN, replayedLSN))
		if failure, isFromServer := errors.AsType[*pgconn.PgError](err); !isFromServer || failure.Code != codeUndefinedFile {
			return err
		}
	case index < 0 && !slices.Contains(order.LostNames, slot.Name):
		s.droppedOrigins.Store(formatOriginName(slot.Name, incarnation), nil)
	}
	_, err = s.Pool.Exec(ctx, "SELECT pg_drop_replication_slot($1) WHERE pg_is_in_recovery()", slot.Name)
	return err
}

// adoptIncarnation reports whether the copy with incarnation belongs to original. Release cc449ca knows no incarnations, and a failed write is repeated in the next round.
func (s *Server) adoptIncarnation(incarnation string, original api.LogicalSlot) bool {
	if incarnation == "" && original.Incarnation != "" {
		_ = durable.WriteFile(s.getSlotPath(original.Name, markerFileName), []byte(original.Incarnation))
	}
	return preflight.MayBeSameIncarnation(incarnation, original.Incarnation)
}

// advanceCopy reads the WAL of a new copy even if its position stays.
func (s *Server) advanceCopy(ctx context.Context, slot localSlot, lsn domain.LSN) error {
	if lsn <= slot.ConfirmedLSN && s.getInstallationTime(slot.Name).IsZero() {
		return nil
	}
	connection, err := s.ConnectDatabase(ctx, slot.Database)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	const query = "SELECT pg_replication_slot_advance($1, $2::text::pg_lsn) WHERE pg_is_in_recovery()"
	if _, err := connection.Exec(ctx, query, slot.Name, max(lsn, slot.ConfirmedLSN).String()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.installedAt, slot.Name)
	return nil
}

func (s *Server) stageCopies(ctx context.Context, offered []api.SlotFiles, report *api.SlotReport, host Host) {
	var accepted []api.SlotFiles
	for _, files := range offered {
		if slices.Contains(report.Names, files.Name) {
			continue
		}
		err := s.checkInstallation(ctx, files, len(accepted)+1)
		if err == nil {
			err = s.checkWAL(ctx, files, host)
		}
		if err != nil {
			report.Failures[files.Name] = err.Error()
			continue
		}
		accepted = append(accepted, files)
	}
	if len(accepted) == 0 {
		return
	}
	// The restartpoint only shortens the recovery.
	_, _ = s.Pool.Exec(ctx, "CHECKPOINT")
	// It may have removed further segments.
	if slices.ContainsFunc(accepted, func(files api.SlotFiles) bool { return s.checkWAL(ctx, files, host) != nil }) {
		return
	}
	host.PrepareRestart()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestRestart != nil && ctx.Err() == nil {
		s.staged, report.IsRestarting = accepted, true
		s.requestRestart()
	}
}

// checkInstallation fails if the server could not start with, or could not use, the last of addedCount new slots.
func (s *Server) checkInstallation(ctx context.Context, files api.SlotFiles, addedCount int) error {
	const query = `SELECT current_setting('wal_level'), current_setting('max_replication_slots')::int, count(*) FROM pg_replication_slots`
	var walLevel string
	var maxCount, usedCount int
	err := s.Pool.QueryRow(ctx, query).Scan(&walLevel, &maxCount, &usedCount)
	switch {
	case err != nil:
		return err
	case !namePattern.MatchString(files.Name):
		return fmt.Errorf("the name does not match %s", namePattern)
	case walLevel != "logical":
		return fmt.Errorf("wal_level is %s, expected logical", walLevel)
	case usedCount+addedCount > maxCount:
		return fmt.Errorf("max_replication_slots is %d, expected at least %d", maxCount, usedCount+addedCount)
	case time.Since(s.getInstallationTime(files.Name)) < reinstallDelay:
		return fmt.Errorf("the last copy was unusable, and the next attempt follows within %s", reinstallDelay)
	}
	return nil
}

// RunUntilStaged runs stream, the replication of a standby. If copies arrive meanwhile, it ends stream, calls
// stopServer, installs them and returns ErrRestartNeeded.
func (s *Server) RunUntilStaged(ctx context.Context, stream func(context.Context) error, stopServer func()) error {
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	s.requestRestart = cancel
	s.mutex.Unlock()
	err := stream(streamContext)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	staged := s.staged
	s.staged, s.requestRestart = nil, nil
	// The next goal may be a promotion, which must not wait for a restart.
	if len(staged) == 0 || ctx.Err() != nil {
		return err
	}
	stopServer()
	if s.installedAt == nil {
		s.installedAt = map[string]time.Time{}
	}
	err = ErrRestartNeeded
	for _, files := range staged {
		s.installedAt[files.Name] = time.Now()
		err = errors.Join(err, s.writeFiles(files))
	}
	return err
}
