package seeding

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/transport/filestream"
	"siteshift.example/siteshift/internal/transport/link"
)

// ErrDatabaseCopied reports a copy whose WAL cannot repair its files: the record of such a statement holds no data, and its replay
// copies the source directory in whatever state the copy has found it.
var ErrDatabaseCopied = errors.New("a database was created with STRATEGY FILE_COPY or moved to a tablespace during the copy; postpone such statements")

// Target receives a copy. No server may run on its directory.
type Target struct {
	DataDirectory string
	Dial          DialFunc
	// ClearDirectory removes the replica's files, and prepares pg_wal if that is a link.
	ClearDirectory func() error
	// LinkTablespace creates the link pg_tblspc/oid and its target, unless they exist.
	LinkTablespace func(oid uint32, sourceLocation string) error
	// OnComplete is called once the copy is durable, while IsUnfinished still holds.
	OnComplete func() error
	// Budget paces the files. The WAL must keep up with the source.
	Budget *budget.Budget
	// AddsChecksums enables data checksums in a new copy of a server without them.
	AddsChecksums bool
	// OnGainedChecksums, if set, precedes a copy that does so, or whose source has gained them.
	OnGainedChecksums func() error
}

// ReceiveCopy continues the unfinished copy in the directory if it can, and otherwise starts one
// for reason. After an error, another call loses only the last fraction of a second.
func (t Target) ReceiveCopy(ctx context.Context, reason string) error {
	connection, upstream, err := t.Dial(ctx, engine.CopyFiles)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	reader := filestream.NewReader[header](connection)
	var state *copyState
	if IsUnfinished(t.DataDirectory) {
		state, err = t.recoverState(upstream)
		if errors.Is(err, errUpstreamBehind) {
			return err
		} else if err != nil {
			state, reason = nil, "the previous copy cannot be resumed: "+err.Error()
		}
	}
	if state == nil {
		slog.Info("starting a copy", "data_directory", t.DataDirectory, "reason", reason)
		state, err = t.startCopy(connection, reader, reason)
	} else if !state.files.IsComplete {
		slog.Info("resuming a copy", "data_directory", t.DataDirectory, "copied_bytes", state.files.ByteCount)
		err = link.WriteFrame(connection, request{Redo: state.origin.Control.RedoLSN, Reason: state.origin.Reason, Files: state.files})
	}
	if err != nil {
		return err
	}

	var end atomic.Uint64
	group, groupContext := errgroup.WithContext(ctx)
	defer context.AfterFunc(groupContext, func() { _ = connection.Close() })()
	group.Go(func() error { return t.receiveWAL(groupContext, state, &end) })
	group.Go(func() error {
		defer connection.Close()
		err := t.receiveFiles(ctx, reader, state.origin, &state.files)
		if err == nil {
			end.Store(uint64(state.files.Bound.LSN))
		}
		return err
	})
	err = group.Wait()
	if err == nil {
		err = t.checkWhileReceiving(ctx, state)
	}
	if errors.Is(err, ErrWALRemoved) || errors.Is(err, ErrDatabaseCopied) {
		return errors.Join(err, t.abandonCopy())
	} else if err != nil {
		return err
	}
	return t.completeCopy(state)
}

// checkWhileReceiving is checkReplayable. If that has much to read, the WAL keeps arriving meanwhile.
func (t Target) checkWhileReceiving(ctx context.Context, state *copyState) error {
	const minSegmentCount = 4
	if state.files.Bound.LSN < state.origin.Control.RedoLSN+minSegmentCount*state.origin.getSegmentSize() {
		return t.checkReplayable(ctx, state)
	}
	receiveContext, cancel := context.WithCancel(ctx)
	var receiver sync.WaitGroup
	// The standby fetches whatever an error leaves out.
	receiver.Go(func() { _ = t.receiveWAL(receiveContext, state, new(atomic.Uint64)) })
	err := t.checkReplayable(ctx, state)
	cancel()
	receiver.Wait()
	if err := errors.Join(err, readStateFile(t.getStatePath(walProgressFileName), &state.wal)); err != nil {
		return err
	}
	return t.trimWAL(state)
}

// checkReplayable returns ErrDatabaseCopied if the WAL that precedes the end of the files has such a record.
func (t Target) checkReplayable(ctx context.Context, state *copyState) error {
	pace := func(byteCount int) error { return t.Budget.WaitForBytes(ctx, byteCount) }
	isFound, err := t.getLog(state).HasDatabaseFileCopy(state.origin.Control.RedoLSN, state.files.Bound.LSN, pace)
	if isFound {
		return ErrDatabaseCopied
	}
	return err
}

// abandonCopy removes the origin durably, before any file that it describes.
func (t Target) abandonCopy() error {
	if !IsUnfinished(t.DataDirectory) {
		return nil
	}
	return errors.Join(os.Remove(t.getStatePath(originFileName)), durable.SyncDirectory(t.getStatePath("")))
}

func (t Target) startCopy(connection net.Conn, reader *filestream.Reader[header], reason string) (*copyState, error) {
	if err := t.abandonCopy(); err != nil {
		return nil, err
	}
	if err := t.ClearDirectory(); err != nil {
		return nil, err
	}
	if err := link.WriteFrame(connection, request{Reason: reason, NeedsCheckpoint: reason == ErrDatabaseCopied.Error()}); err != nil {
		return nil, err
	}
	first, _, err := readChunk(reader)
	if err != nil {
		return nil, err
	}
	if first.Origin == nil || first.Origin.getSegmentSize() == 0 || first.Progress == nil {
		return nil, errors.New("the copy does not begin with a checkpoint")
	}
	state := &copyState{origin: *first.Origin, files: *first.Progress, wal: domain.Position{LSN: first.Origin.getWALStart()}}
	if t.AddsChecksums && !state.origin.Control.HasChecksums() {
		state.origin.Control, state.origin.AddsChecksums = state.origin.Control.WithChecksums(true), true
	}
	if (state.origin.AddsChecksums || state.origin.HasGainedChecksums) && t.OnGainedChecksums != nil {
		if err := t.OnGainedChecksums(); err != nil {
			return nil, err
		}
	}
	return state, t.createState(state)
}

func readChunk(reader *filestream.Reader[header]) (header, []byte, error) {
	next, data, err := reader.ReadChunk()
	switch {
	case err != nil:
		err = fmt.Errorf("receive the copy: %w", err)
	case next.IsWALRemoved:
		err = ErrWALRemoved
	case next.Error != "":
		err = fmt.Errorf("the upstream cannot be copied: %s", next.Error)
	case next.Path != "" && !filepath.IsLocal(next.Path):
		err = fmt.Errorf("the copy has path %q, expected one inside the data directory", next.Path)
	}
	return next, data, err
}

func (t Target) receiveFiles(ctx context.Context, reader *filestream.Reader[header], start origin, progress *fileProgress) (err error) {
	syncer := filestream.NewSyncer(t.DataDirectory, func(saved fileProgress) error { return writeStateFile(t.getStatePath(fileProgressFileName), saved) })
	for err == nil && !progress.IsComplete {
		var next header
		var data []byte
		next, data, err = readChunk(reader)
		switch {
		case err != nil:
		case next.Progress != nil:
			*progress = *next.Progress
			err = syncer.MarkProgress(*progress)
		case next.LinkTarget != "":
			err = t.createTablespace(next)
		case next.IsDirectory:
			err = syncer.CreateDirectory(next.Path)
		default:
			start.addChecksums(next, data)
			err = errors.Join(t.Budget.WaitForBytes(ctx, len(data)), syncer.WriteAt(next.Path, next.Offset, data, 0))
		}
	}
	return errors.Join(err, syncer.Close())
}

// addChecksums completes the pages in data, the content of chunk. A torn page gets a valid checksum too, and the replay replaces it.
func (o origin) addChecksums(chunk header, data []byte) {
	if _, _, isRelation := pgdata.ParseRelationFile(chunk.Path); isRelation && (o.AddsChecksums || chunk.LacksChecksums && o.Control.HasChecksums()) {
		pgdata.SetChecksums(data, o.Control.FindFirstBlock(chunk.Path)+uint32(chunk.Offset/pgdata.PageSize))
	}
}

func (t Target) createTablespace(link header) error {
	oid, err := strconv.ParseUint(path.Base(link.Path), 10, 32)
	if err != nil || path.Dir(link.Path) != tablespaceLinksName {
		return fmt.Errorf("the copy has link %q, expected %s/OID", link.Path, tablespaceLinksName)
	}
	return t.LinkTablespace(uint32(oid), link.LinkTarget)
}

// receiveWAL returns once end is set and the WAL up to it is durable.
func (t Target) receiveWAL(ctx context.Context, state *copyState, end *atomic.Uint64) error {
	segmentSize := state.origin.getSegmentSize()
	stream, err := openWALStream(ctx, t.Dial, state.wal, state.origin.Control.RedoLSN, segmentSize)
	if err != nil {
		return err
	}
	defer stream.close()
	syncer := filestream.NewSyncer(filepath.Join(t.DataDirectory, walDirectoryName), func(saved domain.Position) error {
		err := writeStateFile(t.getStatePath(walProgressFileName), saved)
		if err == nil {
			stream.markDurable(saved)
		}
		return err
	})
	// The summaries and history files, which come first, are replaced in each attempt.
	var smallFile []byte
	for hasHistory := false; err == nil && (!hasHistory || end.Load() == 0 || state.wal.LSN < domain.LSN(end.Load())); {
		var next header
		var data []byte
		if next, data, err = readChunk(stream.Reader); err != nil {
			break
		}
		segment, isSegment := pgdata.ParseSegmentName(next.Path, segmentSize)
		hasHistory = isSegment || next.Path == ""
		if isSegment {
			state.wal = domain.Position{Timeline: segment.Timeline, LSN: segment.Start + domain.LSN(next.Offset) + domain.LSN(len(data))}
			err = syncer.WriteAt(next.Path, next.Offset, data, int64(segmentSize))
			if err == nil {
				err = syncer.MarkProgress(state.wal)
			}
		} else if next.Path != "" {
			smallFile = append(smallFile[:min(next.Offset, int64(len(smallFile)))], data...)
			err = t.writeSmallFile(next.Path, smallFile)
		}
	}
	return errors.Join(err, syncer.Close())
}

func (t Target) writeSmallFile(name string, content []byte) error {
	path := filepath.Join(t.DataDirectory, walDirectoryName, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}
