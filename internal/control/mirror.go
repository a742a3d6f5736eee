package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/reports"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	mirrorHeartbeatInterval = 250 * time.Millisecond
	// mirrorSilenceTimeout is the time without a message after which the leader tries the next path.
	mirrorSilenceTimeout = time.Second
	mirrorRetryDelay     = 50 * time.Millisecond
	closedSiteRetryDelay = 5 * time.Second
)

// watchSiteProcedure streams a site's state to the leader of the other site: everything in the
// first message, then the changes.
var watchSiteProcedure = rpc.NewStream[api.Empty, siteDelta]("/siteshift.v1.Control/WatchSite", rpc.Control)

// siteDelta is one message of watchSiteProcedure.
type siteDelta struct {
	FormatVersion int `json:"format_version"`
	// Migration is nil if it is unchanged. If IsPartial is set, its audit log holds only the new
	// events, and a nil plan is unchanged.
	Migration *rollout.State `json:"migration,omitempty"`
	IsPartial bool           `json:"is_partial,omitempty"`
	// IsUnverified and IsRestored are those of rollout.PeerState.
	IsUnverified bool `json:"is_unverified,omitempty"`
	IsRestored   bool `json:"is_restored,omitempty"`
	// Records holds the changed records.
	Records        map[string]ownership.Record `json:"records,omitempty"`
	LocalRollbacks []api.Command               `json:"local_rollbacks,omitempty"`
	Report         reports.PeerReport          `json:"report"`
}

// peerSite is the other site as the leader last heard it. It is immutable.
type peerSite struct {
	state   rollout.PeerState
	records map[string]ownership.Record
}

// streamSite serves watchSiteProcedure.
func (n *node) streamSite(ctx context.Context, _ *api.Empty, send func(*siteDelta) error) error {
	var sentMigration *rollout.State
	var sentRecords map[string]ownership.Record
	var sent siteDelta
	var sentInstances reports.InstanceCounts
	return n.streamChanges(ctx, mirrorHeartbeatInterval, func(isHeartbeatDue bool) (bool, []<-chan struct{}, error) {
		acknowledged, current := n.reports.Acknowledged.GetChannel(), n.views.GetLatest()
		changes, report := []<-chan struct{}{acknowledged, current.Superseded}, n.reports.SummarizeSite(current.State)
		delta := siteDelta{
			FormatVersion:  rollout.FormatVersion,
			IsUnverified:   !current.State.IsVerified(current.RestoreID),
			IsRestored:     current.RestoreID != "",
			Records:        selectChangedRecords(sentRecords, current.Records[n.self.Site]),
			LocalRollbacks: current.State.ListSharedRollbacks(current.RestoreID),
			Report:         reports.BuildPeerReport(report, sentInstances),
		}
		switch migration := &current.State.Migration; {
		case sentMigration == nil || sent.IsUnverified != delta.IsUnverified || sentMigration.Version.Epoch != migration.Version.Epoch:
			delta.Migration, sentMigration = migration, migration
		case sentMigration.Version != migration.Version && n.getMachine().GetHomeSite(*migration) == n.self.Site:
			delta.Migration, delta.IsPartial, sentMigration = new(rollout.DiffState(*sentMigration, *migration)), true, migration
		}
		isAcknowledged := len(delta.Report.PendingProxies) == 0 && (len(sent.Report.PendingProxies) > 0 || sent.Report.Version != delta.Report.Version)
		if !isHeartbeatDue && !isAcknowledged && delta.Migration == nil && len(delta.Records) == 0 && reflect.DeepEqual(delta.LocalRollbacks, sent.LocalRollbacks) {
			return false, changes, nil
		}
		sent, sentRecords, sentInstances = delta, current.Records[n.self.Site], report.Instances
		return true, changes, send(&delta)
	})
}

func selectChangedRecords(previous, next map[string]ownership.Record) map[string]ownership.Record {
	changed := maps.Clone(next)
	maps.DeleteFunc(changed, func(resource string, record ownership.Record) bool { return previous[resource] == record })
	return changed
}

// followPeer keeps one stream from the other site open until ctx ends. It tries each control node on
// each path in turn.
func (l *leader) followPeer(ctx context.Context) {
	isOutageLogged := false
	for round := 0; ; round++ {
		for _, path := range l.listPeerPaths(round) {
			isConnected, err := l.readPeerStream(ctx, path)
			if ctx.Err() == nil && (isConnected || !isOutageLogged) {
				slog.Warn("the stream from the other site ended", "relay", path.relayAddress, "error", err)
				isOutageLogged = true
			}
		}
		delay := mirrorRetryDelay
		if l.isClosed(l.otherSite) {
			delay = closedSiteRetryDelay
		}
		if !wakeup.WaitForChange(ctx, delay) {
			return
		}
	}
}

func (l *leader) readPeerStream(ctx context.Context, path peerPath) (isConnected bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silenceTimer := time.AfterFunc(mirrorSilenceTimeout, func() { cancel(errors.New("no heartbeat within " + mirrorSilenceTimeout.String())) })
	defer silenceTimer.Stop()
	var peer peerSite
	err = l.watchSite(ctx, &path, func(delta *siteDelta) error {
		silenceTimer.Reset(mirrorSilenceTimeout)
		if delta.FormatVersion != rollout.FormatVersion {
			return fmt.Errorf("the migration state has format_version %d, but this build reads version %d", delta.FormatVersion, rollout.FormatVersion)
		}
		peer, isConnected = peer.applyDelta(delta), true
		l.peer.Store(new(peer))
		defer l.peerChanged.NotifyAll()
		return l.reports.StoreReports(reports.SharedReports{Peer: &delta.Report}, l.reports.Siblings)
	})
	return isConnected, errors.Join(err, context.Cause(ctx))
}

func (p peerSite) applyDelta(delta *siteDelta) peerSite {
	p.state.LocalRollbacks, p.state.IsUnverified, p.state.IsRestored = delta.LocalRollbacks, delta.IsUnverified, delta.IsRestored
	switch {
	case delta.IsPartial:
		p.state.Migration = rollout.MergeState(p.state.Migration, *delta.Migration)
	case delta.Migration != nil:
		p.state.Migration = *delta.Migration
	}
	if len(delta.Records) > 0 {
		records := map[string]ownership.Record{}
		maps.Copy(records, p.records)
		maps.Copy(records, delta.Records)
		p.records = records
	}
	return p
}

// storePeerRecords copies the other site's records to the store until ctx ends. It compares with
// the store each time, so it also repairs a late write of a former leader.
func (l *leader) storePeerRecords(ctx context.Context) {
	for {
		changed := l.peerChanged.GetChannel()
		if peer := l.peer.Load(); peer != nil {
			if err := l.writePeerRecords(ctx, selectChangedRecords(l.views.GetLatest().Records[l.otherSite], peer.records)); err != nil && ctx.Err() == nil {
				slog.Warn("storing the other site's records failed", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (l *leader) writePeerRecords(ctx context.Context, records map[string]ownership.Record) error {
	var writes []clientv3.Op
	for resource, record := range records {
		encoded, err := json.Marshal(record)
		if err != nil {
			return err
		}
		writes = append(writes, clientv3.OpPut(view.PeerRecordPrefix+resource, string(encoded)))
	}
	return l.views.CommitInChunks(ctx, writes)
}
