package mysql

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/semisync"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	commitWatchInterval = time.Second
	demotionTimeout     = 5 * time.Second
	// maxDumpOffset is the highest offset that COM_BINLOG_DUMP can name.
	maxDumpOffset = 1<<32 - 1

	unmonitoredWarning = "each reply will wait for the running commits of all sessions"
)

// Promote implements engine.Engine.
func (e *Engine) Promote(ctx context.Context, goal ownership.Goal) error {
	if c := e.capture.Load(); c != nil && c.epoch == goal.Epoch {
		c.unseal()
		return c.beginAssumedEpoch()
	}
	e.demoteServer(ctx)
	if e.IsEmpty() {
		return fmt.Errorf("%w: it is empty", engine.ErrDiskChanged)
	}
	replay, err := e.ensureReplayer(ctx)
	if err != nil {
		return err
	}
	state := replay.log.GetState()
	if err := checkMinPosition(state, goal.MinPosition); err != nil {
		return err
	}
	if last := state.GetLastEpoch().Number; last >= goal.Epoch {
		return fmt.Errorf("%w: the log has reached epoch %d", engine.ErrEpochInUse, last)
	}
	if err := replay.awaitEnd(ctx); err != nil {
		return err
	}
	// From here on, only a demotion or a reset restores a standby.
	if err := e.beginEpoch(context.WithoutCancel(ctx), replay, goal.Epoch); err != nil {
		e.Reset()
		return err
	}
	return nil
}

func (e *Engine) beginEpoch(ctx context.Context, replay *replayer, epoch domain.Epoch) error {
	running, log := replay.server, replay.log
	replay.stopFeeding()
	start, executed, err := running.readBinlogStatus(ctx)
	if err == nil {
		err = checkExecuted(executed, log.GetState())
	}
	properties := log.GetProperties()
	if err == nil {
		err = running.restorePurgedGTIDs(ctx, properties, executed)
	}
	if err != nil {
		return err
	}
	unloggedAt, err := e.restoreProperties(ctx, running, properties)
	if err != nil {
		return err
	}
	change := txlog.PropertyChange{Properties: txlog.Properties{assignmentKey: unloggedAt}}
	if err := errors.Join(log.AppendEpoch(epoch, running.UUID), appendChange(log, change), running.runStatements(ctx, "SET GLOBAL rpl_semi_sync_source_enabled = ON")); err != nil {
		return err
	}
	c, err := e.startCapture(ctx, running, start)
	if err != nil {
		return err
	}
	c.enableAcknowledgements()
	monitor, err := semisync.NewMonitor(e.Process.GetPID())
	if err != nil {
		slog.Warn(unmonitoredWarning, "resource", e.Resource.Name, "error", err)
	}
	c.monitor.Store(monitor)
	e.capture.Store(c)
	statements := []string{"SET GLOBAL event_scheduler = OFF", "SET GLOBAL read_only = OFF"}
	if e.needsScheduler(properties) { // super_read_only suspends it again.
		statements = []string{"SET GLOBAL read_only = OFF", "SET GLOBAL event_scheduler = ON"}
	}
	if err := running.runStatements(ctx, statements...); err != nil {
		return err
	}
	c.tasks.Go(c.watchProperties)
	return nil
}

// WriteMarker implements engine.Engine. The marker exists only in the agents' log.
func (e *Engine) WriteMarker(ctx context.Context) (domain.Position, error) {
	return e.saveEnd(ctx, false)
}

// Seal implements engine.Engine. It changes nothing in the server: a later commit is never acknowledged, so it stays invisible, and
// its reply does not pass the barrier. super_read_only would wait for such a commit.
func (e *Engine) Seal(ctx context.Context) (domain.Position, error) {
	if err := e.checkComparisons(ctx, true); err != nil {
		return domain.Position{}, err
	}
	return e.saveEnd(ctx, true)
}

func (e *Engine) saveEnd(ctx context.Context, seals bool) (domain.Position, error) {
	c := e.capture.Load()
	if c == nil {
		return domain.Position{}, errNotPrimary
	}
	end, err := c.appendMarker(seals)
	if err == nil {
		err = e.Downstreams.WaitForMajority(ctx, end.LSN)
	}
	return end, err
}

func (e *Engine) endCapture() {
	if c := e.capture.Swap(nil); c != nil {
		c.close()
	}
	e.direct.closeConnections()
}

// demoteServer makes a primary a standby. It kills one that has an unsaved transaction, which the next start rolls back.
func (e *Engine) demoteServer(ctx context.Context) {
	c := e.capture.Load()
	if c == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), demotionTimeout)
	defer cancel()
	if err := e.demoteWithoutRestart(ctx, c); err != nil {
		slog.Info("restarting the former primary", "resource", e.Resource.Name, "reason", err)
		e.Reset()
	}
}

func (e *Engine) demoteWithoutRestart(ctx context.Context, c *capture) error {
	running := e.server.Load()
	if running.HasOwnListeners {
		return errors.New("it has its own listeners")
	}
	if running.ConfigurationDigest != e.computeConfigurationDigest() {
		return errors.New("its configuration has changed since its start")
	}
	end, err := c.appendMarker(true)
	if err != nil {
		return err
	}
	// The statement waits for the running commits, so the second check is final.
	for _, statements := range [][]string{nil, {"SET GLOBAL super_read_only = ON", relaxApplierStatement}} {
		if err := running.runStatements(ctx, statements...); err != nil {
			return err
		}
		if _, isSaved := c.measureBinlog(); !isSaved {
			return errors.New("it has a transaction that is not saved")
		}
	}
	e.endCapture()
	err = os.Remove(e.getPath(logDirectoryName, positionFileName))
	if replay := running.replay.Load(); replay != nil { // A resumed primary has none yet.
		err = errors.Join(err, replay.skipTo(end.LSN))
	}
	return errors.Join(err, running.runStatements(ctx, "SET GLOBAL rpl_semi_sync_source_enabled = OFF"))
}

// WatchCommits implements engine.CommitWatcher. It also reports the end of the capture, after which nothing can be saved.
func (e *Engine) WatchCommits(ctx context.Context, timeout time.Duration) error {
	c := e.capture.Load()
	if c == nil {
		return errNotPrimary
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	// A large transaction advances only the sizes of the two files.
	var previous txlog.Progress
	var previousEnd binlogPosition
	var previousRedoLSN string
	advancedAt := time.Now()
	for clock.Sleep(ctx, clock.UntilTick(commitWatchInterval)) == nil {
		progress := c.log.GetProgress()
		if progress.Err != nil {
			return progress.Err
		}
		end, _ := c.measureBinlog()
		hasAdvanced := progress != previous || end != previousEnd
		if !hasAdvanced && progress.Flushed == progress.Published && c.hasCaptured(end) {
			redoLSN := c.server.readAwaitedRedoLSN(ctx)
			hasAdvanced, previousRedoLSN = redoLSN == "" || redoLSN != previousRedoLSN, redoLSN
		}
		switch {
		case hasAdvanced:
			previous, previousEnd, advancedAt = progress, end, time.Now()
		case end.offset == unknownOffset && time.Since(advancedAt) >= commitWatchInterval:
			return errors.New("the file of the binary log has been removed, as by RESET BINARY LOGS AND GTIDS")
		case time.Since(advancedAt) >= timeout:
			return fmt.Errorf("commits have waited for the disk for %s", timeout)
		}
	}
	return context.Cause(c.ctx)
}

// readAwaitedRedoLSN returns the flushed end of the redo log while a commit waits and that log has more, and otherwise "". Such a commit
// has not reached the binary log. A server that does not answer is left to the pings.
func (s *server) readAwaitedRedoLSN(ctx context.Context) (lsn string) {
	ctx, cancel := context.WithTimeout(ctx, propertyTimeout)
	defer cancel()
	var isWaiting bool
	err := s.admin.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM performance_schema.threads WHERE PROCESSLIST_STATE = 'waiting for handler commit')").Scan(&isWaiting)
	if err != nil || !isWaiting {
		return ""
	}
	const current, flushed = "Innodb_redo_log_current_lsn", "Innodb_redo_log_flushed_to_disk_lsn"
	if lsns, _ := readPairs(ctx, s.admin, buildVariablesQuery("global_status", []string{current, flushed})); lsns[current] != lsns[flushed] {
		return lsns[flushed]
	}
	return ""
}

// hasCaptured reports whether the server has flushed and sent its binary log up to end.
func (c *capture) hasCaptured(end binlogPosition) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.saved.covers(end) || len(c.unsaved) > 0 && c.unsaved[len(c.unsaved)-1].end.covers(end)
}
