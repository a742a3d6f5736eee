package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
)

const (
	// missingSlotQueryTimeout applies to a standby that is starting, or that holds a lock on a catalog.
	missingSlotQueryTimeout = 500 * time.Millisecond
	// slotInstallationTimeout limits how long a promotion waits for the WAL that the slots of a lagging consumer need.
	slotInstallationTimeout = 15 * time.Second
)

// PeerSlot is another replica's copy of a logical slot, with access to that replica's WAL.
type PeerSlot struct {
	api.SlotOffer
	Host slots.Host
}

// SlotRequester sends the slots of each other replica that are not in excludedNames, and closes the channel after the last answer that it waits for.
type SlotRequester func(ctx context.Context, excludedNames []string) <-chan []PeerSlot

// recoverSlots precedes a promotion. It stops the standby if it installs a copy. A slot that no reachable replica has must not
// prevent the promotion, so a failure is only logged.
func (e *Engine) recoverSlots(ctx context.Context) {
	if control, err := pgdata.ReadControlFile(e.DataDirectory); e.RequestSlots == nil || err == nil && !control.IsLogical() {
		return
	}
	offered, err := e.findMissingSlots(ctx)
	if len(offered) > 0 {
		err = errors.Join(err, e.installSlots(ctx, offered))
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("the promoted replica may lack a logical replication slot", "resource", e.Resource.Name, "error", err)
	}
}

// abandonUnmarkedSlots precedes a stream. It does nothing unless the replica has been a primary, and no upstream has supplied a later timeline since.
func (e *Engine) abandonUnmarkedSlots() {
	if lineage := e.Management.Get().Lineage; lineage.Promotion.Timeline == 0 || lineage.ConfirmedStart.Timeline != lineage.Promotion.Timeline {
		return
	}
	if err := e.Slots.AbandonUnmarkedSlots(); err != nil {
		slog.Warn("the former primary may keep an outdated logical replication slot; drop it there", "resource", e.Resource.Name, "error", err)
	}
}

// blockLostSlots follows a promotion.
func (e *Engine) blockLostSlots(ctx context.Context) {
	if control, err := pgdata.ReadControlFile(e.DataDirectory); err == nil && !control.IsLogical() {
		return
	}
	if err := e.Slots.CreatePlaceholders(ctx); err != nil {
		slog.Warn("a consumer may create a lost logical replication slot anew, and skip changes", "resource", e.Resource.Name, "error", err)
	}
}

// findMissingSlots returns a usable copy of each missing slot by its name. If the catalog cannot be read, it returns every
// slot that only other replicas have, and DropUnrecordedSlots later removes those that were dropped.
func (e *Engine) findMissingSlots(ctx context.Context) (map[string]PeerSlot, error) {
	queryContext, cancel := context.WithTimeout(ctx, missingSlotQueryTimeout)
	defer cancel()
	missing, queryErr := e.Slots.ReadMissingIncarnations(queryContext)
	if queryErr == nil && len(missing) == 0 {
		return nil, nil
	}
	presentNames, listErr := e.Slots.ListNames()
	logEnd, logErr := e.FindLogEnd()
	ancestors, err := pgdata.ReadHistory(e.WALDirectory, logEnd.Timeline)
	if err := errors.Join(listErr, logErr, err); err != nil {
		return nil, err
	}
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	offered := map[string]PeerSlot{}
	for answer := range e.RequestSlots(ctx, slices.DeleteFunc(slices.Clone(presentNames), func(name string) bool { return missing[name] != "" })) {
		for _, slot := range answer {
			name := slot.Files.Name
			isCurrent := missing[name] == slot.Files.Incarnation
			// The catalog may lag behind the log, so another incarnation serves until the recorded one is offered.
			isFallback := (queryErr != nil || missing[name] != "") && !slices.Contains(presentNames, name)
			if (isCurrent || isFallback) && slots.IsOfferInLog(slot.SlotOffer, logEnd, ancestors) {
				if offered[name] = slot; isCurrent {
					delete(missing, name)
				}
			}
		}
		if queryErr == nil && len(missing) == 0 {
			break
		}
	}
	if len(missing) > 0 {
		return offered, fmt.Errorf("no replica has offered a copy of %v", slices.Sorted(maps.Keys(missing)))
	}
	return offered, nil
}

func (e *Engine) installSlots(ctx context.Context, offered map[string]PeerSlot) error {
	ctx, cancel := context.WithTimeout(ctx, slotInstallationTimeout)
	defer cancel()
	arguments := e.Configuration.BuildServerArguments()
	walLevel, levelErr := e.ReadConfiguredValue(ctx, "wal_level", arguments)
	setting, settingErr := e.ReadConfiguredValue(ctx, "max_replication_slots", slices.Concat(arguments, e.getSlotArguments(arguments)))
	maxSlotCount, parseErr := strconv.Atoi(setting)
	logEnd, logErr := e.FindLogEnd()
	if err := errors.Join(levelErr, settingErr, parseErr, logErr, e.checkRestartable(logEnd.Timeline)); err != nil {
		return err
	}
	if walLevel != "logical" {
		return fmt.Errorf("wal_level is %s, expected logical", walLevel)
	}
	e.KillServer()
	var err error
	for name, slot := range offered {
		slog.Info("taking a logical replication slot from another replica before the promotion", "resource", e.Resource.Name, "slot", name, "confirmed", slot.Confirmed)
		if installErr := e.Slots.InstallOffer(ctx, slot.SlotOffer, maxSlotCount, slot.Host); installErr != nil {
			err = errors.Join(err, fmt.Errorf("slot %s: %w", name, installErr))
		}
	}
	return err
}
