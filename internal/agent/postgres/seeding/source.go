package seeding

import (
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"time"

	"fmt"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/filestream"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// progressInterval is the time between two points at which a copy can resume.
	progressInterval = 50 * time.Millisecond
	// maxInitialWALSize is the WAL since the last checkpoint above which a copy forces a new one.
	maxInitialWALSize = 32 << 20
)

// Log describes the WAL of the server that is copied.
type Log struct {
	// Position is a primary's flush position or a standby's replay position.
	Position domain.Position
	// History lists the end of each ancestor of the newest timeline, oldest first.
	History     []domain.Position
	SegmentSize domain.LSN
	IsStandby   bool
}

// Server is the server that is copied.
type Server interface {
	// ReadLog returns once the position that it has sampled may be sent to the receiver.
	ReadLog(ctx context.Context) (Log, error)
	// WriteRecord appends a record to a primary's WAL, flushes it, and returns its end.
	WriteRecord(ctx context.Context) (domain.Position, error)
	// WaitForSummaries returns once the WAL summarizer, if one runs, has reached lsn.
	WaitForSummaries(ctx context.Context, lsn domain.LSN) error
	// CheckPages fails if content, from offset in the main fork's file at path, is damaged.
	CheckPages(ctx context.Context, control pgdata.ControlFile, path string, offset int64, content []byte) error
	// RunCheckpoint completes a checkpoint or a restartpoint.
	RunCheckpoint(ctx context.Context) error
}

// Source serves copies of one server.
type Source struct {
	DataDirectory string
	Server        Server
	// HasGainedChecksums is set if the data had no checksums when siteshift adopted it.
	HasGainedChecksums bool
	// ReleaseWAL, if set, receives each position before which the receiver needs no WAL.
	ReleaseWAL func(domain.Position)
}

func (s Source) releaseWAL(position domain.Position) {
	if s.ReleaseWAL != nil {
		s.ReleaseWAL(position)
	}
}

type sendFunc = filestream.SendFunc[header]

// ServeCopy serves one part of a copy, until it is complete or the receiver closes connection.
func (s Source) ServeCopy(ctx context.Context, connection net.Conn, part engine.CopyPart, monitor engine.CopyMonitor) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var received request
	if err := link.ReadFrame(connection, &received); err != nil {
		return err
	}
	if received.IsReport {
		s.releaseWAL(received.WAL)
		return nil
	}
	writer, ctx := filestream.NewWindowWriter(ctx, connection)
	defer context.AfterFunc(ctx, cancel)()
	var failure error
	err := filestream.WriteStream(ctx, writer, func(ctx context.Context, send sendFunc) error {
		if part == engine.CopyWAL {
			failure = s.sendWAL(ctx, received, send)
		} else {
			failure = s.sendFiles(ctx, received, monitor, send)
		}
		if failure == nil {
			return nil
		}
		return send(header{Error: failure.Error(), IsWALRemoved: errors.Is(failure, ErrWALRemoved)}, nil)
	})
	if err == nil {
		// The receiver closes first, so that a reset cannot discard the end of the stream.
		<-ctx.Done()
	}
	return errors.Join(failure, err)
}

func (s Source) sendFiles(ctx context.Context, received request, monitor engine.CopyMonitor, send sendFunc) error {
	sender := &fileSender{Source: s, start: received.Files, byteCount: received.Files.ByteCount, monitor: monitor, send: send}
	remainingBytes := uint64(0)
	err := sender.walkRemainder(func(next entry, offset int64) error {
		remainingBytes += uint64(max(next.size-offset, 0))
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	if err := monitor.WaitForAdmission(ctx, engine.CopyOrder{
		Reason: received.Reason, IsResumed: received.Redo != 0, CopiedBytes: sender.byteCount, TotalBytes: sender.byteCount + remainingBytes,
	}); err != nil {
		return err
	}
	if received.Redo == 0 {
		err = s.sendOrigin(ctx, received, send)
	} else {
		err = s.checkResumption(ctx, received)
	}
	if err != nil {
		return err
	}
	if sender.control, err = pgdata.ReadControlFile(s.DataDirectory); err != nil {
		return err
	}
	sender.buffer = make([]byte, filestream.MaxChunkSize)
	if err := sender.walkRemainder(func(next entry, offset int64) error { return sender.sendEntry(ctx, next, offset) }); err != nil {
		return err
	}
	end, err := s.sampleEnd(ctx)
	if err != nil {
		return err
	}
	return send(header{Progress: &fileProgress{ByteCount: sender.byteCount, Bound: end, IsComplete: true}}, nil)
}

func (s Source) sendOrigin(ctx context.Context, received request, send sendFunc) error {
	log, err := s.Server.ReadLog(ctx)
	if err != nil {
		return err
	}
	minRedo := log.Position.LSN - min(log.Position.LSN, maxInitialWALSize)
	// Replaying a CREATE TABLESPACE would link the copy to the source's location instead of its own.
	tablespaces, err := files.ListIfPresent(filepath.Join(s.DataDirectory, "pg_tblspc"))
	if err != nil {
		return err
	}
	if len(tablespaces) > 0 || received.NeedsCheckpoint {
		minRedo = log.Position.LSN
	}
	control, err := s.ensureCheckpoint(ctx, minRedo)
	if err != nil {
		return err
	}
	bound, err := s.sampleBound(ctx)
	if err != nil {
		return err
	}
	start := origin{Control: control, Reason: received.Reason, HasGainedChecksums: s.HasGainedChecksums}
	return send(header{Origin: &start, Progress: &fileProgress{Bound: bound.Position}}, nil)
}

// ensureCheckpoint runs a checkpoint unless the last one began at or after minRedo.
func (s Source) ensureCheckpoint(ctx context.Context, minRedo domain.LSN) (pgdata.ControlFile, error) {
	control, err := pgdata.ReadControlFile(s.DataDirectory)
	if err != nil || control.RedoLSN >= minRedo && control.HasFullPageWrites {
		return control, err
	}
	if err := s.Server.RunCheckpoint(ctx); err != nil {
		return control, err
	}
	return pgdata.ReadControlFile(s.DataDirectory)
}

// checkResumption matters if another replica served the earlier attempts. This one's files must
// contain every change before the copy's WAL, and its log every change in the copied files.
func (s Source) checkResumption(ctx context.Context, received request) error {
	control, err := s.ensureCheckpoint(ctx, received.Redo)
	if err != nil {
		return err
	}
	if control.RedoLSN < received.Redo {
		return fmt.Errorf("its last checkpoint began at %s, expected %s or later", control.RedoLSN, received.Redo)
	}
	log, err := s.sampleBound(ctx)
	if err == nil && log.Position.LSN < received.Files.Bound.LSN {
		return fmt.Errorf("its log ends at %s, expected %s or later", log.Position, received.Files.Bound)
	}
	return err
}

// sampleBound returns a log whose position covers every change in the files that were read before.
func (s Source) sampleBound(ctx context.Context) (Log, error) {
	control, err := pgdata.ReadControlFile(s.DataDirectory)
	if err != nil {
		return Log{}, err
	}
	if !control.HasFullPageWrites {
		return Log{}, errors.New("full_page_writes is off, so a copy could contain torn pages")
	}
	for {
		// A standby can write a page before it has finished replaying the record that changed it.
		log, err := s.Server.ReadLog(ctx)
		if err != nil || log.Position.LSN >= control.MinRecoveryLSN {
			return log, err
		}
		if err := clock.Sleep(ctx, progressInterval); err != nil {
			return log, err
		}
	}
}

// sampleEnd returns a bound that is the end of a record, which a flush position need not be.
func (s Source) sampleEnd(ctx context.Context) (domain.Position, error) {
	log, err := s.sampleBound(ctx)
	if err != nil || log.IsStandby {
		return log.Position, err
	}
	end, err := s.Server.WriteRecord(ctx)
	if err == nil {
		_, err = s.Server.ReadLog(ctx)
	}
	return end, err
}

// fileSender is one attempt to send the files.
type fileSender struct {
	Source
	control      pgdata.ControlFile
	start        fileProgress
	monitor      engine.CopyMonitor
	send         sendFunc
	buffer       []byte
	byteCount    uint64
	progressTime time.Time
}

// walkRemainder visits each entry that the receiver lacks, with the offset from which it does.
func (s *fileSender) walkRemainder(visit func(next entry, offset int64) error) error {
	return walkDataDirectory(s.DataDirectory, func(next entry) error {
		switch order := comparePaths(next.path, s.start.Path); {
		case order < 0 || next.isUnlogged:
			return nil
		case order == 0:
			return visit(next, s.start.Offset)
		default:
			return visit(next, 0)
		}
	})
}

// sendEntry omits what a file gains after it was listed, and a file that is gone. The WAL has both.
func (s *fileSender) sendEntry(ctx context.Context, next entry, offset int64) error {
	if !next.isFile {
		return s.send(header{Path: next.path, IsDirectory: true, LinkTarget: next.linkTarget}, nil)
	}
	file, err := filestream.OpenSourceFile(filepath.Join(s.DataDirectory, next.path), next.size)
	if err != nil {
		return ignoreNotExist(err)
	}
	defer file.Close()
	// Any other file may be replaced between two attempts, so it is sent from its start.
	_, forkSuffix, isRelation := pgdata.ParseRelationFile(next.path)
	for isAtEnd := false; !isAtEnd; {
		if offset == 0 || isRelation {
			if err := s.sendProgress(ctx, next.path, offset); err != nil {
				return err
			}
		}
		count, err := file.ReadAt(s.buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if isRelation && forkSuffix == "" {
			if err := s.Server.CheckPages(ctx, s.control, next.path, offset, s.buffer[:count]); err != nil {
				return err
			}
		}
		if err := s.send(header{Path: next.path, Offset: offset, LacksChecksums: !s.control.HasChecksums()}, s.buffer[:count]); err != nil {
			return err
		}
		offset, s.byteCount = offset+int64(count), s.byteCount+uint64(count)
		isAtEnd = count < len(s.buffer) || isRelation && offset >= next.size
		s.monitor.ReportProgress(count)
	}
	return nil
}

func (s *fileSender) sendProgress(ctx context.Context, path string, offset int64) error {
	if time.Since(s.progressTime) < progressInterval {
		return nil
	}
	log, err := s.sampleBound(ctx)
	if err != nil {
		return err
	}
	s.progressTime = time.Now()
	return s.send(header{Progress: &fileProgress{Path: path, Offset: offset, ByteCount: s.byteCount, Bound: log.Position}}, nil)
}
