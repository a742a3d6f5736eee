package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/repair"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/link"
)

// awaitRebuild precedes every step that discards data, or that forgets what the replica has acknowledged.
func (e *Engine) awaitRebuild(ctx context.Context, upstream engine.Upstream) error {
	if e.isRebuildAllowed || e.IsEmpty() {
		return nil
	}
	// A damaged log supplies no write to an election.
	logEnd, err := e.FindLogEnd()
	if pgdata.IsTransient(err) {
		return err
	}
	request := engine.RebuildRequest{CreateBackup: e.CreateBackup}
	request.Position, request.IsAcknowledged = repair.FindSavedPosition(logEnd, e.source)
	err = upstream.AwaitRebuild(ctx, request)
	// The next upstream may have the WAL.
	e.isRebuildAllowed, e.missingWALCount = err == nil, 0
	return err
}

func (e *Engine) beginRebuild(ctx context.Context, upstream engine.Upstream) error {
	if err := e.CheckReplaceable(e.upstreamSystemID); err != nil {
		return err
	}
	if err := e.awaitRebuild(ctx, upstream); err != nil {
		return err
	}
	upstream.ReportRebuild()
	e.Downstreams.Reset()
	e.KillServer()
	if err := e.AwaitArchiveCommand(ctx); err != nil {
		return err
	}
	if err := e.Archive.RetainBacklog(); err != nil {
		return err
	}
	// An interrupted rewind leaves partial segments with the upstream's status files. A complete one is followed by recordStandby.
	if !e.IsEmpty() || e.Management.Get().Lineage.StandbyTimeline != 0 {
		if err := e.Archive.RetainUntrackedBacklog(); err != nil {
			return err
		}
	}
	discarded, err := e.findDiscardedPosition()
	if err != nil {
		return err
	}
	e.forgetLog()
	e.Slots.ForgetInstallations()
	e.missingWALCount = 0
	e.failedStartCount.Store(0)
	e.isRewound.Store(false)
	if err := os.MkdirAll(e.DataDirectory, 0o700); err != nil {
		return err
	}
	flag := fmt.Appendf(nil, "%d %s\n", discarded.Timeline, discarded.LSN)
	if err := errors.Join(os.Chmod(e.DataDirectory, 0o700), durable.WriteFile(e.GetRebuildFlagPath(), flag)); err != nil {
		return err
	}
	return e.Management.Update(func(m *engine.Management) { m.Lineage = engine.Lineage{SystemID: e.upstreamSystemID} })
}

// findDiscardedPosition returns the ownership.DataState.DiscardedPosition of a replica that is about to be rebuilt, or is being rebuilt.
func (e *Engine) findDiscardedPosition() (domain.Position, error) {
	flag, err := files.ReadIfPresent(e.GetRebuildFlagPath())
	// The first release has left the flag empty.
	recorded, _ := pgdata.ParsePosition(flag)
	positions := []domain.Position{recorded, e.highestPosition}
	if flag != "" && e.Management.Get().Lineage.StandbyTimeline != 0 {
		// A rewound standby acknowledges WAL before it is consistent. A damaged log is a lost disk.
		timelineErr := e.checkTimeline()
		end, endErr := e.FindLogEnd()
		if !errors.Is(timelineErr, errStrayTimeline) {
			positions = append(positions, end)
		}
		err = errors.Join(err, pgdata.SelectTransient(timelineErr, endErr))
	}
	return slices.MaxFunc(positions, domain.Position.Compare), err
}

func (e *Engine) finishRebuild() error {
	e.isRewound.Store(false)
	if err := errors.Join(files.RemoveIfPresent(e.GetRebuildFlagPath()), durable.SyncDirectory(filepath.Dir(e.GetRebuildFlagPath()))); err != nil {
		return err
	}
	return os.RemoveAll(e.GetBackupPath())
}

// withCopyTunnel calls use while serve handles the connections to instance.CopyTunnelPort.
func (e *Engine) withCopyTunnel(ctx context.Context, serve func(context.Context, net.Conn), use func(context.Context) error) error {
	listener, err := e.listenOnSocket(instance.CopyTunnelPort)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var server sync.WaitGroup
	defer server.Wait()
	defer cancel()
	server.Go(func() { link.ServeConnections(ctx, listener, serve) })
	return use(ctx)
}

func relayToUpstream(upstream engine.Upstream, copyRequests, copyReplies engine.CopyFunc) func(context.Context, net.Conn) {
	return func(ctx context.Context, client net.Conn) {
		if connection, _, err := upstream.Dial(ctx, true); err == nil {
			_ = engine.Relay(ctx, client, connection, copyRequests, copyReplies)
		}
	}
}
