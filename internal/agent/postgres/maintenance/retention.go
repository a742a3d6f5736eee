package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/archive"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/retention"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	retentionInterval = time.Second
	retentionTimeout  = 5 * time.Second
	// segmentRestoreTimeout limits one run of restore_command.
	segmentRestoreTimeout = time.Minute
)

// retainWAL runs until ctx ends. A read replica is nobody's upstream.
func (m *Maintainer) retainWAL(ctx context.Context) {
	manager, isTemporary := m.Server.Retention, false
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retentionTimeout)
		defer cancel()
		if isTemporary {
			_ = manager.SetTemporary(ctx, false)
		}
	}()
	for clock.Sleep(ctx, clock.UntilTick(retentionInterval)) == nil {
		state, resource := m.GetState(), m.Server.GetCurrentResource()
		isServing := slices.Contains([]ownership.Mode{ownership.ModeAttach, ownership.ModeLead, ownership.ModeFollow}, state.Goal.Mode)
		if !isServing || m.Server.Process.GetPID() == 0 || resource.HasReadReplica(m.Server.Agent.Name) {
			continue
		}
		for _, peer := range state.Tunnel.PeerPositions {
			m.Server.Retention.ObserveReader(cmp.Or(peer.Agent, retention.OtherSite), peer.Position)
		}
		queryContext, cancel := context.WithTimeout(ctx, retentionTimeout)
		isTemporary = state.Goal.Mode == ownership.ModeAttach
		err := manager.SetTemporary(queryContext, isTemporary)
		if err == nil {
			err = manager.AdvanceSlot(queryContext, func(reader string) bool {
				return reader == retention.OtherSite && !state.Tunnel.IsFinalized || resource.HasMember(reader) || resource.HasReadReplica(reader)
			})
		}
		cancel()
		if err != nil {
			m.Logger.Debug("the WAL retention slot is not advanced", "error", err)
		}
	}
}

// runRemovingCheckpoint is the retention.Manager's RunCheckpoint.
func (m *Maintainer) runRemovingCheckpoint(ctx context.Context) error {
	if m.GetState().Goal.Mode == ownership.ModeFollow {
		return pageReplica{m}.RunCheckpoint(ctx)
	}
	return m.Server.WithConnection(ctx, m.Server.Port, instance.AdminDatabase, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, "CHECKPOINT")
		return err
	})
}

// fetchRemovedSegment takes a segment that the upstream has removed from a replica of this site, from the archive, or from the other site.
func (m *Maintainer) fetchRemovedSegment(ctx context.Context, name string, size domain.LSN) ([]byte, error) {
	state := m.GetState()
	// If the upstream has the segment, the stream has failed on damaged WAL.
	if chunk, err := (&archivePeers{Maintainer: m}).ReadSegmentChunk(ctx, state.Goal.Upstream, name, 0); err != nil || len(chunk) > 0 {
		return nil, cmp.Or(err, fmt.Errorf("the upstream has segment %s", name))
	}
	var local, remote []string
	for _, placement := range m.Server.GetCurrentResource().Replicas {
		switch peer, _ := m.Peers.Inventory.Get().FindAgent(placement.Agent); {
		case peer.Name == m.Server.Agent.Name || peer.Name == state.Goal.Upstream:
		case peer.Site == m.Server.Agent.Site:
			local = append(local, peer.Name)
		case !state.Tunnel.IsFinalized:
			remote = append(remote, peer.Name)
		}
	}
	if content, err := m.downloadSegment(ctx, local, name, size); err == nil && len(content) > 0 {
		return content, nil
	}
	restoreContext, cancel := context.WithTimeout(ctx, segmentRestoreTimeout)
	defer cancel()
	if content, isFound, err := m.Server.ReadArchivedFile(restoreContext, name); isFound && err == nil {
		return content, nil
	}
	content, err := m.downloadSegment(ctx, remote, name, size)
	if len(content) == 0 {
		err = errors.Join(fs.ErrNotExist, err)
	}
	return content, err
}

// ExtendLog implements engine.LogExtender. After a timeout, the next election continues the transfer.
func (m *Maintainer) ExtendLog(ctx context.Context, agent string, end domain.Position) {
	const timeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := m.Server.ExtendLog(ctx, end, func(ctx context.Context, name string, size domain.LSN) ([]byte, error) {
		return archive.DownloadSegment(ctx, &archivePeers{Maintainer: m, allowsIncomplete: true}, agent, name, size)
	})
	if err != nil {
		m.Logger.Warn("the WAL of the replica that cannot open is not fetched", "agent", agent, "error", err)
	}
}
