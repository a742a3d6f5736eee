package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxFailedStartCount is the number of starts after which a replica counts as damaged.
	maxFailedStartCount = 8
	blockedStartDelay   = time.Second
	// maxMissingWALCount is the number of refusals after which the WAL counts as removed, and not as
	// being renamed by a promotion.
	maxMissingWALCount = 3
)

var (
	errMissingWAL = errors.New("the upstream no longer has the WAL that this replica needs")
	// undefinedFileField is the SQLSTATE field of the error that a WAL sender reports for removed WAL.
	undefinedFileField = []byte("C58P01\x00")
)

// Follow implements engine.Engine.
func (e *Engine) Follow(ctx context.Context, upstream engine.Upstream) error {
	if err := e.demoteServer(); err != nil {
		return err
	}
	needsCopy := e.IsEmpty() && !e.isRewound.Load()
	connection, description, err := upstream.Dial(ctx, false)
	if end := upstream.GetSealedPosition(); description.Position.Timeline <= end.Timeline && e.hasUnsavedTail(end) {
		if err == nil {
			err = connection.Close()
		}
		return errors.Join(fmt.Errorf("its log goes on after the seal at %s, and awaits a rewind", end), err)
	}
	if err != nil {
		if !needsCopy && e.failedStartCount.Load() < maxFailedStartCount {
			err = errors.Join(err, e.startStandby())
		}
		return err
	}
	defer connection.Close()
	e.upstreamSystemID = description.SystemID
	if needsCopy {
		return e.copyFromUpstream(ctx, upstream, "the replica is empty")
	}
	if repaired, err := e.repairReplica(ctx, upstream, description); repaired || err != nil {
		return err
	}
	if err := e.startStandby(); err != nil {
		return err
	}
	upstream.ReportStreaming(description.Position)
	err = e.runUntilLimitRaised(ctx, func(ctx context.Context) error { return e.streamWAL(ctx, connection) })
	if errors.Is(err, errMissingWAL) {
		e.missingWALCount++
	} else {
		e.missingWALCount = 0
	}
	return err
}

// repairReplica checks that the replica's log is a prefix of the upstream's. It reports whether it
// has replaced data, after which the check must be repeated.
func (e *Engine) repairReplica(ctx context.Context, upstream engine.Upstream, description engine.Description) (repaired bool, err error) {
	control, err := readControlFile(e.dataDirectory)
	if err == nil && control.SystemID != description.SystemID {
		return false, fmt.Errorf("%w: %s has system identifier %d, expected %d", engine.ErrNeedsOperator, e.dataDirectory, control.SystemID, description.SystemID)
	}
	position, err := e.measureLog()
	ancestors, upstreamTimeline := history(description.History), description.Position.Timeline
	switch {
	case errors.Is(err, engine.ErrDiskChanged):
		return false, err
	case position.Timeline > upstreamTimeline:
		return false, errors.Join(e.startStandby(), fmt.Errorf("the upstream is at %s, behind this replica at %s", description.Position, position))
	case err != nil || e.failedStartCount.Load() >= maxFailedStartCount && e.Process.GetPID() == 0:
		e.killServer()
		// An unreadable log needs no failed start as proof.
		if blocker := e.findStartBlocker(err != nil); blocker != nil {
			e.failedStartCount.Store(0)
			return false, errors.Join(blocker, clock.Sleep(ctx, blockedStartDelay))
		}
		e.isCopyUntested.Store(true)
		return true, e.copyFromUpstream(ctx, upstream, "the server does not start")
	case position.Timeline == upstreamTimeline || ancestors.containsPosition(position):
	case upstream.IsRemote():
		// Only saved WAL crosses the link, so this replica may hold the last copy of saved writes.
		return false, fmt.Errorf("%w: its log ends at %s, which is not in the history of the other site", engine.ErrNeedsOperator, position)
	default:
		return true, e.rewindToUpstream(ctx, upstream, description)
	}
	if e.missingWALCount >= maxMissingWALCount {
		return true, e.copyFromUpstream(ctx, upstream, errMissingWAL.Error())
	}
	// A standby that has fetched the history of a failed promotion must restart to forget it.
	target, _, err := readNewestHistory(e.walDirectory)
	isAncestor := slices.ContainsFunc(ancestors, func(end domain.Position) bool { return end.Timeline == target })
	if target < upstreamTimeline && !isAncestor {
		e.killServer()
	}
	return false, err
}
