package mysql

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"strconv"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/link"
)

const packetLimitName, minClonePacketSize = "max_allowed_packet", 2 << 20

// donorSlot admits one copy at a time, as a server does.
type donorSlot struct {
	mutex sync.Mutex
	// released is nil while the slot is free. preempt is nil unless the other site has it.
	released chan struct{}
	preempt  context.CancelFunc
}

// acquire ends a copy to the other site, which can take days, for one that restores this site's majority. cancel ends the caller's copy.
func (d *donorSlot) acquire(ctx context.Context, isRemote bool, cancel context.CancelFunc) (release func(), err error) {
	for {
		d.mutex.Lock()
		released := d.released
		if released == nil {
			if d.released, d.preempt = make(chan struct{}), nil; isRemote {
				d.preempt = cancel
			}
		} else if !isRemote && d.preempt != nil {
			d.preempt()
		}
		d.mutex.Unlock()
		if released == nil {
			return d.release, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (d *donorSlot) release() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	close(d.released)
	d.released = nil
}

// ServeCopy implements engine.CopySource.
func (e *Engine) ServeCopy(ctx context.Context, connection net.Conn, downstream *engine.Downstream, part engine.CopyPart, monitor engine.CopyMonitor) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	running, err := e.getReadyServer()
	if err != nil {
		return err
	}
	if c := e.capture.Load(); c != nil && !downstream.IsRemote {
		var releaser sync.WaitGroup
		defer releaser.Wait()
		defer cancel()
		releaser.Go(func() { c.releaseStalledCommits(ctx) })
	}
	var request copyRequest
	if err := link.ReadFrame(connection, &request); err != nil {
		return err
	}
	if request.IsProbe {
		return answerProbe(connection, e.checkDonor(ctx, running, request.MinLSN))
	}
	if part == engine.CopyFiles {
		if err := awaitAdmission(ctx, request, running, monitor); err != nil {
			return err
		}
		release, err := e.donor.acquire(ctx, downstream.IsRemote, cancel)
		if err != nil {
			return err
		}
		defer release()
		// The admission can take days.
		if err := e.checkDonor(ctx, running, 0); err != nil {
			return err
		}
		if err := e.offerCopy(ctx, connection, running, downstream); err != nil {
			return err
		}
	}
	// The server's login timeout must not begin before the recipient has connected.
	if _, err := io.ReadFull(connection, make([]byte, 1)); err != nil {
		return err
	}
	// The recipient has no TLS, and so needs the password in the server's cache.
	login, err := running.logIn(ctx)
	if err != nil {
		return err
	}
	_ = login.Close()
	restoreLimit := func() {}
	if part == engine.CopyFiles {
		if restoreLimit, err = running.raisePacketLimit(ctx); err != nil {
			return err
		}
		defer restoreLimit()
	}
	donor, err := new(net.Dialer).DialContext(ctx, "unix", running.SocketPath)
	if err != nil {
		return err
	}
	return engine.Relay(ctx, connection, donor, engine.CopyBytes, func(ctx context.Context, destination io.Writer, source io.Reader) error {
		if part != engine.CopyFiles {
			return engine.CopyBytes(ctx, destination, source)
		}
		// The server has checked the packet limit before it sends files.
		progress := &progressWriter{monitor: monitor, observeFiles: restoreLimit}
		queue := readAheadQueue{maxSize: maxReadAheadSize}
		return queue.copyAhead(ctx, io.MultiWriter(destination, progress), source, running.hasExclusiveLock, cancel)
	})
}

// raisePacketLimit gives max_allowed_packet the least value with which the server can be cloned.
func (s *server) raisePacketLimit(ctx context.Context) (restore func(), err error) {
	var size int
	if err = s.admin.QueryRowContext(ctx, "SELECT @@global."+packetLimitName).Scan(&size); err != nil || size >= minClonePacketSize {
		return func() {}, err
	}
	s.ownPacketLimit.Store(new(strconv.Itoa(size)))
	setSize := func(size int) error {
		return s.setGlobals(s.lifetime, map[string]string{packetLimitName: strconv.Itoa(size)})
	}
	return sync.OnceFunc(func() {
		if err := setSize(size); err != nil {
			slog.Warn("cannot set max_allowed_packet back after a copy", "server", s.Address, "error", err)
		}
	}), setSize(minClonePacketSize)
}

type progressWriter struct {
	monitor engine.CopyMonitor
	// observeFiles is called for each write after the first minClonePacketSize bytes.
	observeFiles func()
	size         int
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.monitor.ReportProgress(len(data))
	if w.size += len(data); w.size > minClonePacketSize {
		w.observeFiles()
	}
	return len(data), nil
}

// checkDonor returns the reason that a copy of running would be incomplete, or could not follow.
func (e *Engine) checkDonor(ctx context.Context, running *server, minLSN domain.LSN) error {
	if replay := running.replay.Load(); replay != nil && e.capture.Load() == nil {
		appliedLSN, err := replay.readAppliedLSN(ctx)
		if err == nil && appliedLSN < minLSN {
			err = fmt.Errorf("it has applied its log up to %s, expected %s or later", appliedLSN, minLSN)
		}
		if err := errors.Join(err, replay.getApplierDefect()); err != nil {
			return err
		}
	}
	problems, err := running.listProblems(ctx, []check{engineCheck})
	if len(problems) > 0 {
		return errors.New(problems[0])
	}
	return err
}

func answerProbe(connection net.Conn, blocker error) error {
	var offer copyOffer
	if blocker != nil {
		offer.Blocker = blocker.Error()
	}
	if err := link.WriteFrame(connection, offer); err != nil {
		return err
	}
	// Closing first could discard the answer.
	_, err := io.Copy(io.Discard, connection)
	return err
}

func awaitAdmission(ctx context.Context, request copyRequest, running *server, monitor engine.CopyMonitor) error {
	order := engine.CopyOrder{Reason: request.Reason}
	err := running.admin.QueryRowContext(ctx, "SELECT COALESCE(SUM(FILE_SIZE), 0) FROM information_schema.INNODB_TABLESPACES").Scan(&order.TotalBytes)
	if err != nil {
		return err
	}
	return monitor.WaitForAdmission(ctx, order)
}

func (e *Engine) offerCopy(ctx context.Context, connection net.Conn, running *server, downstream *engine.Downstream) error {
	executed, err := running.readExecuted(ctx)
	log := e.log.Load()
	if err != nil || log == nil {
		return errors.Join(errNotRunning, err)
	}
	base, err := log.FindBase(func(state txlog.State) bool {
		isSendable := downstream.IsVoter() || state.LSN <= e.Downstreams.GetMajorityLSN()
		return isSendable && state.LSN > log.GetDamagedLSN() && executed.Covers(state.GTIDs)
	})
	if err != nil {
		return err
	}
	// The counters can exceed the size of a frame, and the primary logs them again within completeInterval.
	base.Properties = maps.Clone(base.Properties)
	maps.DeleteFunc(base.Properties, func(key, _ string) bool { return strings.HasPrefix(key, counterPrefix) })
	options, err := files.ReadIfPresent(e.getPath(optionFileName))
	if err != nil {
		return err
	}
	return link.WriteFrame(connection, copyOffer{Base: base, User: running.User, Password: running.Password, Options: options})
}
