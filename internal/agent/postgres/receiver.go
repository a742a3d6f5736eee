package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// The watches count samples, so a pause of the agent is not taken for one of the server.
const (
	postmasterWakeInterval = 250 * time.Millisecond
	receiverSampleInterval = time.Second
	// receiverStartTimeout is how long a standby that has replayed its whole log may take to ask for more.
	receiverStartTimeout = 5 * time.Second
	// receiverWaitTimeout applies to a standby whose replay stands still for another reason.
	receiverWaitTimeout = 30 * time.Second
	// streamStallTimeout equals wal_sender_timeout, which does not cover the start of a connection.
	streamStallTimeout = 10 * time.Second
)

var errNeedsRestart = errors.New("the standby is restarted")

// streamWAL relays the WAL receiver's next connection to connection, after a call of onConnect. With isAwaited, it fails
// if the replay stalls before it asks for WAL.
func (e *Engine) streamWAL(ctx context.Context, upstream engine.Upstream, connection net.Conn, isAwaited bool, onConnect func()) error {
	watches := []func(context.Context) error{e.watchReceiverStart}
	if isAwaited {
		watches = append(watches, e.watchReplay)
	} else {
		watches = append(watches, func(ctx context.Context) error { return e.prefetchWAL(ctx, upstream) })
	}
	var receiver net.Conn
	err := runWatched(ctx, func(ctx context.Context) (err error) {
		receiver, err = e.acceptReceiver(ctx)
		return err
	}, watches...)
	if e.isReceiverOverdue = err != nil && ctx.Err() == nil; err != nil {
		return err
	}
	if err := e.trackReceiver(receiver); err != nil {
		return errors.Join(err, receiver.Close())
	}
	e.stallCount.Store(0)
	onConnect()
	return runWatched(ctx, func(ctx context.Context) error {
		return e.streams.Receive(ctx, e.barrier.GetLoop(), receiver, connection)
	}, e.watchStream)
}

// acceptReceiver waits for the WAL receiver to connect. The postmaster of PostgreSQL 15 can miss the
// request to start one, and then does so only 15 s later, unless a new connection wakes it.
func (e *Engine) acceptReceiver(ctx context.Context) (net.Conn, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, postmasterWakeInterval)
		receiver, err := engine.AcceptConnection(attemptContext, e.streamListener)
		cancel()
		if ctx.Err() != nil || !errors.Is(err, os.ErrDeadlineExceeded) {
			return receiver, err
		}
		if connection, err := e.DialSocket(ctx); err == nil {
			_ = connection.Close()
		}
	}
}

// watchReceiverStart fails once a standby neither replays nor asks for WAL. A restart cures a receiver that cannot load
// its library after a package upgrade, and a suspended process. It would not cure a hung disk or a paused replay.
func (e *Engine) watchReceiverStart(ctx context.Context) error {
	var replayed domain.Position
	for idleDuration := time.Duration(0); idleDuration < receiverWaitTimeout; {
		if err := clock.Sleep(ctx, receiverSampleInterval); err != nil {
			return err
		}
		queryContext, cancel := context.WithTimeout(ctx, receiverSampleInterval)
		// A server that does not answer has no position.
		progress, _ := e.ReadProgress(queryContext)
		cancel()
		if idleDuration += receiverSampleInterval; progress.Position != replayed || replayed.LSN == 0 && e.IsStarting() {
			idleDuration, replayed = 0, progress.Position
		}
		if idleDuration < receiverStartTimeout || replayed.LSN == 0 || e.SampleDiskWait().IsWaitingForDisk {
			continue
		}
		if end, err := e.FindLogEnd(); err == nil && end.LSN <= replayed.LSN || e.IsStartupProcessStopped() {
			return fmt.Errorf("%w, since its WAL receiver has not connected for %s; see %s", errNeedsRestart, idleDuration, e.Process.GetLogPath())
		}
	}
	return fmt.Errorf("its replay has stood at %s for %s, and no WAL receiver has connected; see %s", replayed, receiverWaitTimeout, e.Process.GetLogPath())
}

// watchStream fails once the WAL receiver, which reports every second, is silent, or the replay stays suspended.
func (e *Engine) watchStream(ctx context.Context) error {
	var messageCount, replayLSN uint64
	var silentDuration, suspendedDuration time.Duration
	for clock.Sleep(ctx, clock.UntilTick(receiverSampleInterval)) == nil {
		silentDuration, suspendedDuration = silentDuration+receiverSampleInterval, suspendedDuration+receiverSampleInterval
		if count := e.streams.MessageCount.Load(); count != messageCount {
			messageCount, silentDuration = count, 0
		}
		if lsn := e.streams.ReplayLSN.Load(); lsn != replayLSN || !e.IsReplaySuspended(domain.LSN(lsn)) {
			replayLSN, suspendedDuration = lsn, 0
		}
		if suspendedDuration > streamStallTimeout && silentDuration < streamStallTimeout/2 {
			return fmt.Errorf("%w, since its startup process has been suspended for %s", errNeedsRestart, streamStallTimeout)
		} else if silentDuration > streamStallTimeout {
			return fmt.Errorf("its WAL receiver has sent nothing for %s", streamStallTimeout)
		}
	}
	return ctx.Err()
}
