package handoffcheck

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/agent/postgres/unlogged"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/platform/files"
)

// Recheck follows one handoff from before its preflight to its seal, and finds what replication does not
// carry and the preflight has not seen. Without unlogged relations and differing hosts, it makes a constant number of system calls.
type Recheck struct {
	checker *Checker
	// Transfer covers the unlogged relations whose contents do not block the handoff.
	Transfer *unlogged.Transfer

	mutex    sync.Mutex
	unlogged *unloggedInspector
	hosts    hostWatch
	// The remaining fields hold the state at the start.
	sequences         map[string]*unloggedRelation
	slotNames         []string
	autoConfiguration string
	// slotDirectories holds those of the logical slots open, so that a slot which reuses a name cannot reuse the inode.
	slotDirectories []*os.File
}

// StartRecheck records the primary's state. The caller must close the result.
func (c *Checker) StartRecheck(ctx context.Context) (*Recheck, error) {
	r := &Recheck{checker: c, unlogged: c.newUnloggedInspector(true)}
	var slotError, configurationError error
	r.slotNames, slotError = c.listSlotNames()
	r.autoConfiguration, configurationError = r.readAutoConfiguration()
	usedNames, err := r.unlogged.listUsedRelations(ctx, StageOpen)
	if err == nil {
		r.Transfer, err = c.PlanUnloggedTransfer(ctx, usedNames)
	}
	if err := errors.Join(err, slotError, configurationError, r.openSlotDirectories(ctx), r.hosts.startScan(ctx, c)); err != nil {
		r.Close()
		return nil, err
	}
	r.sequences = r.unlogged.listSequences()
	return r, nil
}

// Close releases the locks, connections and watches.
func (r *Recheck) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unlogged.closeConnections()
	r.unlogged.index.Close()
	for _, directory := range r.slotDirectories {
		_ = directory.Close()
	}
}

// HasUnloggedSequence reports whether there was an unlogged sequence at the start.
func (r *Recheck) HasUnloggedSequence() bool { return len(r.sequences) > 0 }

// FindBlocker returns the reason that a promotion of another replica would lose something now.
func (r *Recheck) FindBlocker(ctx context.Context, stage CheckStage) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unlogged.transferredNames = r.Transfer.ListNames()
	relations, relationError := r.unlogged.listUsedRelations(ctx, stage)
	relations = r.Transfer.RemoveCovered(relations)
	slots, slotError := r.listNewSlots()
	findings := preflight.CheckUsage(preflight.Usage{UnloggedRelations: relations})
	for index, relation := range relations {
		findings[index].Message = fmt.Sprintf("the unlogged relation %s has come into use after the handoff planned its transfer", relation)
		findings[index].Remedy = "repeat the command while it has contents, or alter it with SET LOGGED"
	}
	findings = append(findings, preflight.CheckUsage(preflight.Usage{Slots: slots})...)
	findings = append(findings, preflight.CheckDroppedSlots(r.listDroppedSlots())...)
	hostFindings, hostError := r.hosts.listFindings(ctx, r.checker, stage)
	blocker := preflight.JoinBlocking(preflight.ApplyWaivers(append(findings, hostFindings...), r.checker.ListWaivers()))
	return errors.Join(blocker, relationError, slotError, hostError, r.findNewSequence(), r.findSettingChange())
}

// findNewSequence blocks on a sequence that the other site may not have written to its init fork.
func (r *Recheck) findNewSequence() error {
	for file, sequence := range r.unlogged.listSequences() {
		if r.sequences[file] == nil {
			return fmt.Errorf("the unlogged sequence %s was created or restarted during the handoff; repeat the command, or alter it with SET LOGGED", sequence.name)
		}
	}
	return nil
}

func (c *Checker) listSlotNames() (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(c.DataDirectory, "pg_replslot"))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// listNewSlots counts a slot that was created during the handoff as being in use.
func (r *Recheck) listNewSlots() (slots []preflight.Slot, err error) {
	names, err := r.checker.listSlotNames()
	for _, name := range names {
		if !slices.Contains(r.slotNames, name) && !strings.HasPrefix(name, "siteshift_") {
			slots = append(slots, preflight.Slot{Name: name, IsActive: true})
		}
	}
	return slots, err
}

func (r *Recheck) openSlotDirectories(ctx context.Context) error {
	const query = "SELECT array(SELECT slot_name::text FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary)"
	var names []string
	if err := r.checker.Pool.QueryRow(ctx, query).Scan(&names); err != nil {
		return err
	}
	for _, name := range names {
		directory, err := os.Open(filepath.Join(r.checker.DataDirectory, "pg_replslot", name))
		if err != nil {
			return err
		}
		r.slotDirectories = append(r.slotDirectories, directory)
	}
	return nil
}

// listDroppedSlots returns the logical slots that were dropped during the handoff, whether or not their names are in use again.
func (r *Recheck) listDroppedSlots() (names []string) {
	for _, directory := range r.slotDirectories {
		original, originalError := directory.Stat()
		if current, err := os.Stat(directory.Name()); originalError != nil || err != nil || !os.SameFile(original, current) {
			names = append(names, filepath.Base(directory.Name()))
		}
	}
	return names
}

func (r *Recheck) readAutoConfiguration() (string, error) {
	return files.ReadIfPresent(filepath.Join(r.checker.DataDirectory, "postgresql.auto.conf"))
}

func (r *Recheck) findSettingChange() error {
	current, err := r.readAutoConfiguration()
	if err == nil && current != r.autoConfiguration {
		return errors.New("ALTER SYSTEM has changed a setting during the handoff; repeat the command, which compares it with the other site")
	}
	return err
}
