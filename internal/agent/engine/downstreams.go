package engine

import (
	"context"
	"sync"

	"siteshift.example/siteshift/internal/domain"
)

// Downstreams tracks the replication connections that a replica serves, and the highest LSN that a
// voting standby of its own site has acknowledged. With three replicas, that LSN is on a majority. The zero
// value admits no connection.
type Downstreams struct {
	mutex                     sync.Mutex
	admitsLocal, admitsRemote bool
	isRemoteClosed            bool
	open                      map[*Downstream]struct{}
	// timeline is that of majorityLSN and forwardedLSN.
	timeline    domain.Timeline
	majorityLSN domain.LSN
	advanced    chan struct{}
	// lastSaved is the last majorityLSN with its timeline, and outlives Reset.
	lastSaved domain.Position
	// forwardedLSN is the highest LSN that any connection has been given.
	forwardedLSN domain.LSN
	// restored is open while the streams are cut at forwardedLSN.
	restored chan struct{}
}

// Downstream is one served connection.
type Downstream struct {
	IsRemote, IsCopy bool
	// Agent is the name of the receiving agent. It is set before the connection is served.
	Agent string
	// isReadReplica is set before the connection is served.
	isReadReplica bool
	// IsUrgent, if set, lets the stream be sent in batches while it returns false.
	IsUrgent func() bool

	registry *Downstreams
	cancel   context.CancelFunc
	// timeline is that of acknowledgedLSN. It is 0 for the server's current one.
	timeline        domain.Timeline
	acknowledgedLSN domain.LSN
	replayedLSN     domain.LSN
	forwardedLSN    domain.LSN
}

// Admit sets which sites may open connections.
func (d *Downstreams) Admit(local, remote bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.admitsLocal, d.admitsRemote = local, remote
}

// Reset closes every connection, admits no new one, and forgets all acknowledgements.
func (d *Downstreams) Reset() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		downstream.cancel()
	}
	d.admitsLocal, d.admitsRemote, d.open, d.majorityLSN, d.forwardedLSN, d.restored = false, false, nil, 0, 0, nil
	d.timeline = 0
}

// AdvanceTimeline tells that the server's log has reached timeline. Every position on an earlier one is forgotten,
// since it may lie after the fork, where the same LSN now stands for other records.
func (d *Downstreams) AdvanceTimeline(timeline domain.Timeline) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.advanceTimelineLocked(timeline)
}

func (d *Downstreams) advanceTimelineLocked(timeline domain.Timeline) {
	if d.timeline != 0 && timeline > d.timeline {
		d.majorityLSN, d.forwardedLSN = 0, 0
	}
	d.timeline = max(d.timeline, timeline)
}

// CloseLagging closes the connections that have not acknowledged lsn.
func (d *Downstreams) CloseLagging(lsn domain.LSN) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		if downstream.acknowledgedLSN < lsn {
			downstream.cancel()
		}
	}
}

// CloseRemote closes the connections of the other site, and admits none of them ever again.
func (d *Downstreams) CloseRemote() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRemoteClosed = true
	for downstream := range d.open {
		if downstream.IsRemote {
			downstream.cancel()
		}
	}
}

// HasReplicaInRepair reports whether a replica of this site is connected and does not stream yet.
func (d *Downstreams) HasReplicaInRepair() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		if downstream.IsVoter() && downstream.acknowledgedLSN == 0 {
			return true
		}
	}
	return false
}

// HasRemoteStream reports whether the other site has a connection that is not for copying.
func (d *Downstreams) HasRemoteStream() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		if downstream.IsRemote && !downstream.IsCopy {
			return true
		}
	}
	return false
}

// GetRemoteReplay returns the LSN that the other site has replayed, if it is streaming.
func (d *Downstreams) GetRemoteReplay() (lsn domain.LSN, isStreaming bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for downstream := range d.open {
		if downstream.IsRemote {
			lsn = max(lsn, downstream.replayedLSN)
		}
	}
	return lsn, lsn > 0
}

// Register admits a connection, which cancel must close. It returns nil if the connection is refused.
func (d *Downstreams) Register(isRemote, isCopy bool, cancel context.CancelFunc) *Downstream {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isRemote && (!d.admitsRemote || d.isRemoteClosed) || !isRemote && !d.admitsLocal {
		return nil
	}
	if d.open == nil {
		d.open = map[*Downstream]struct{}{}
	}
	downstream := &Downstream{IsRemote: isRemote, IsCopy: isCopy, registry: d, cancel: cancel}
	d.open[downstream] = struct{}{}
	return downstream
}

// GetMajorityLSN returns the highest LSN that is on a majority of the site.
func (d *Downstreams) GetMajorityLSN() domain.LSN {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.majorityLSN
}

// GetLastSavedPosition returns the last position that was on a majority, also after Reset.
func (d *Downstreams) GetLastSavedPosition() domain.Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lastSaved
}

// WaitForMajority returns once lsn is on a majority of the site.
func (d *Downstreams) WaitForMajority(ctx context.Context, lsn domain.LSN) error {
	for {
		d.mutex.Lock()
		if d.majorityLSN >= lsn {
			d.mutex.Unlock()
			return nil
		}
		if d.advanced == nil {
			d.advanced = make(chan struct{})
		}
		advanced := d.advanced
		d.mutex.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// MarkReadReplica must precede every other use of the connection of a read replica.
func (d *Downstream) MarkReadReplica() {
	d.registry.mutex.Lock()
	defer d.registry.mutex.Unlock()
	d.isReadReplica = true
}

// IsVoter reports whether the downstream counts toward a majority. Any other is given only the log that is on one.
func (d *Downstream) IsVoter() bool { return !d.IsRemote && !d.isReadReplica }

// SetTimeline names the timeline of the following calls of Acknowledge.
func (d *Downstream) SetTimeline(timeline domain.Timeline) {
	d.registry.mutex.Lock()
	defer d.registry.mutex.Unlock()
	d.timeline = timeline
}

// Acknowledge records that the downstream has flushed this replica's log up to lsn.
func (d *Downstream) Acknowledge(lsn domain.LSN) {
	registry := d.registry
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if _, isOpen := registry.open[d]; !isOpen || d.IsCopy {
		return
	}
	d.acknowledgedLSN = lsn
	registry.advanceTimelineLocked(d.timeline)
	if d.IsVoter() && (d.timeline == 0 || d.timeline == registry.timeline) && lsn > registry.majorityLSN {
		registry.majorityLSN, registry.lastSaved = lsn, domain.Position{Timeline: registry.timeline, LSN: lsn}
		if registry.advanced != nil {
			close(registry.advanced)
			registry.advanced = nil
		}
	}
}

// ReportReplay records that the downstream has replayed this replica's log up to lsn.
func (d *Downstream) ReportReplay(lsn domain.LSN) {
	d.registry.mutex.Lock()
	defer d.registry.mutex.Unlock()
	d.replayedLSN = lsn
}

// Unregister removes the connection from its registry.
func (d *Downstream) Unregister() {
	d.registry.mutex.Lock()
	defer d.registry.mutex.Unlock()
	delete(d.registry.open, d)
}
