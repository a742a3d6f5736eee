package mysql

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// statusInterval is the longest time between two acknowledgements.
	statusInterval = time.Second
	// replayPollInterval is that of the replay position for the other site's measure of its lag.
	replayPollInterval = 10 * time.Millisecond
	// statusSize is that of an acknowledgement: the flushed LSN and the replayed one.
	statusSize = 16
)

// streamRequest asks for the log after LSN, where the sender's log has Checksum.
type streamRequest struct {
	LSN      domain.LSN `json:"lsn"`
	Checksum uint32     `json:"checksum"`
}

// streamReply precedes the records, if its fields are zero.
type streamReply struct {
	IsPurged    bool `json:"is_purged,omitempty"`
	HasConflict bool `json:"has_conflict,omitempty"`
}

func encodeDescription(state txlog.State) (engine.Description, error) {
	// The other properties can exceed the size of a frame.
	purged := state.Properties[purgedKey]
	if state.Properties = nil; purged != "" {
		state.Properties = txlog.Properties{purgedKey: purged}
	}
	encoded, err := json.Marshal(state)
	return engine.Description{SystemID: state.SystemID, Position: state.GetEnd(), Configuration: encoded}, err
}

func dialUpstream(ctx context.Context, upstream engine.Upstream) (connection net.Conn, state txlog.State, err error) {
	connection, description, err := upstream.Dial(ctx, false)
	if err != nil {
		return nil, state, err
	}
	if err := json.Unmarshal(description.Configuration, &state); err != nil {
		return nil, state, errors.Join(err, connection.Close())
	}
	return connection, state, nil
}

// Follow implements engine.Engine. It returns nil after a repair, and is then called again.
func (e *Engine) Follow(ctx context.Context, upstream engine.Upstream) error {
	e.demoteServer(ctx)
	if e.IsEmpty() {
		return e.copyUpstream(ctx, upstream, "the replica is empty")
	}
	replay, err := e.ensureReplayer(ctx)
	switch {
	case err != nil:
		err = e.diagnoseFailedStarts(err)
	case replay.getApplierDefect() != nil:
		err = e.replaceFailingReplica(ctx, upstream, replay, replay.getApplierDefect())
	default:
		if err = replay.getDamage(); err == nil {
			err = e.streamLog(ctx, upstream, replay, replay.watchApplier)
		}
	}
	switch log := e.log.Load(); {
	case errors.Is(err, engine.ErrNeedsOperator) || ctx.Err() != nil:
	case isDefect(err):
		return e.rebuildReplica(ctx, upstream, err)
	case log != nil && log.GetProgress().Err != nil:
		return fmt.Errorf("%w: %w", engine.ErrDiskChanged, log.GetProgress().Err)
	}
	return err
}

var errDamagedStream = errors.New("the upstream has sent a record that does not continue the log")

// streamLog runs watch during the stream, which ends with its error.
func (e *Engine) streamLog(ctx context.Context, upstream engine.Upstream, replay *replayer, watch func(context.Context) error) error {
	if err := replay.awaitConnection(ctx); err != nil {
		return errors.Join(err, replay.checkThreads(ctx))
	}
	// The upstream's state must be the later one.
	executed, err := replay.server.readExecuted(ctx)
	if err != nil {
		return err
	}
	connection, expected, err := dialUpstream(ctx, upstream)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	own := replay.log.GetState()
	switch fork := own.FindFork(expected); {
	case own.SystemID != expected.SystemID:
		return fmt.Errorf("%w: its system identifier is %d, but the upstream's is %d; empty the data directory if that data is not needed",
			engine.ErrNeedsOperator, own.SystemID, expected.SystemID)
	case own.GetEnd().Compare(expected.GetEnd()) > 0:
		return fmt.Errorf("the upstream is at %s, expected %s or later", expected.GetEnd(), own.GetEnd())
	case fork < own.LSN:
		_ = connection.Close()
		return e.truncateLog(ctx, upstream, own.GetPosition(fork))
	}
	if err := checkExecuted(executed, expected); err != nil {
		return err
	}
	var reply streamReply
	if err := link.WriteFrame(connection, streamRequest{LSN: own.LSN, Checksum: own.Checksum}); err != nil {
		return err
	}
	switch err := link.ReadFrame(connection, &reply); {
	case err != nil:
		return err
	case reply.IsPurged:
		return fmt.Errorf("%w: the upstream no longer has the log after %s", errDiverged, own.GetEnd())
	case reply.HasConflict:
		return fmt.Errorf("%w: its log and the upstream's differ before %s; empty the data directory of the replica whose disk is old",
			engine.ErrNeedsOperator, own.GetEnd())
	}
	replay.setFeeding(true)
	upstream.ReportStreaming(expected.GetEnd())
	return e.receiveStream(ctx, connection, replay, upstream.IsRemote(), watch)
}

// truncateLog removes the entries after fork, which no majority has saved. It restarts the server, whose relay log may have them.
func (e *Engine) truncateLog(ctx context.Context, upstream engine.Upstream, fork domain.Position) error {
	// Everything up to fork stays on this disk, so it needs no backup.
	if err := upstream.AwaitRebuild(ctx, engine.RebuildRequest{Position: fork, CreateBackup: func(context.Context) error { return nil }}); err != nil {
		return err
	}
	slog.Info("removing the unsaved end of the transaction log", "resource", e.Resource.Name, "fork", fork)
	upstream.ReportRebuild()
	e.Downstreams.Reset()
	e.Reset()
	log, err := txlog.OpenPrefix(e.getPath(logDirectoryName), fork.LSN)
	if errors.Is(err, txlog.ErrPurged) {
		return fmt.Errorf("%w: the log begins after the fork at %s", errDiverged, fork)
	} else if err != nil {
		return err
	}
	log.Close()
	return nil
}

// receiveStream returns only after its last acknowledgement.
func (e *Engine) receiveStream(ctx context.Context, connection net.Conn, replay *replayer, reportsReplay bool, watch func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	group.Go(func() error { return errors.Join(appendStream(connection, replay.log), replay.log.DiscardPartial()) })
	group.Go(func() error { return sendStatuses(ctx, connection, replay) })
	group.Go(func() error { return watch(ctx) })
	if reportsReplay {
		group.Go(func() error { return pollReplay(ctx, replay) })
	}
	return group.Wait()
}

func appendStream(connection net.Conn, log *txlog.Log) error {
	stream := bufio.NewReaderSize(connection, streamBufferSize)
	for scanner := (txlog.Scanner{Source: stream, Checksum: log.GetState().Checksum}); ; {
		record, err := scanner.ReadRecord()
		if errors.Is(err, txlog.ErrDamaged) {
			return errDamagedStream
		}
		if err == nil {
			err = log.AppendCopy(record)
		}
		// The sender flushes only after an entry, so the rest of a partial one is on its way.
		if err == nil && stream.Buffered() == 0 {
			err = log.Publish()
		}
		if err != nil {
			return err
		}
	}
}

// sendStatuses acknowledges what is flushed and has reached the server. A standby whose server is frozen could not be promoted.
func sendStatuses(ctx context.Context, connection net.Conn, replay *replayer) error {
	var sent [statusSize]byte
	for sentAt := (time.Time{}); ; {
		changed := replay.changed.GetChannel()
		appliedLSN, receivedLSN := replay.getLSNs()
		var status [statusSize]byte
		binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(status[:0], uint64(receivedLSN)), uint64(appliedLSN))
		if status != sent || time.Since(sentAt) >= statusInterval {
			if _, err := connection.Write(status[:]); err != nil {
				return err
			}
			sent, sentAt = status, time.Now()
		}
		if !wakeup.WaitForChange(ctx, statusInterval, changed) {
			return ctx.Err()
		}
	}
}

func pollReplay(ctx context.Context, replay *replayer) (err error) {
	for appliedLSN := domain.LSN(0); err == nil; {
		if _, err = replay.log.AwaitFlushed(ctx, appliedLSN+1); err == nil {
			appliedLSN, err = replay.readAppliedLSN(ctx)
		}
		if err == nil {
			err = clock.Sleep(ctx, replayPollInterval)
		}
	}
	return err
}
