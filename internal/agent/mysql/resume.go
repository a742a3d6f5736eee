package mysql

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/semisync"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	runFileName      = "#siteshift_server.json"
	runFormatVersion = 1
)

// serverRun is what the next run of the agent needs to take over a server.
type serverRun struct {
	FormatVersion int              `json:"format_version"`
	Process       engine.ProcessID `json:"process"`
	// HasOwnListeners is set on a server that the agent has not started as a private one.
	HasOwnListeners bool   `json:"has_own_listeners,omitempty"`
	UUID            string `json:"uuid"`
	Address         string `json:"address"`
	SocketPath      string `json:"socket_path"`
	User            string `json:"user"`
	Password        string `json:"password,omitempty"`
	// ConfigurationDigest is that of the start of a private server.
	ConfigurationDigest string `json:"configuration_digest,omitempty"`
}

// storedRun is the content of runFileName.
type storedRun struct {
	serverRun
	// Baseline is the result of session.ReadDefaults at the start or at the adoption.
	Baseline map[string]string `json:"baseline"`
}

func (e *Engine) writeRun(running *server, baseline map[string]string) error {
	stored := storedRun{running.serverRun, baseline}
	stored.FormatVersion = runFormatVersion
	content, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	running.baseline.Store(&baseline)
	return durable.WriteFile(e.getPath(runFileName), content)
}

func (e *Engine) readRun() (stored storedRun, err error) {
	content, err := os.ReadFile(e.getPath(runFileName))
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.FormatVersion != runFormatVersion {
		err = fmt.Errorf("%s has format version %d, expected %d", e.getPath(runFileName), stored.FormatVersion, runFormatVersion)
	}
	return stored, err
}

// computeConfigurationDigest changes with everything that only a restart of the server applies.
func (e *Engine) computeConfigurationDigest() string {
	options, _ := files.ReadIfPresent(e.getPath(optionFileName)) // The server's start reports an unreadable file.
	arguments := e.buildServerArguments(&server{}, e.Replica.DataDirectory, nil)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, e.getServerPath(), e.Replica.Address, e.getSocketDirectory(), arguments, options)))
}

// attachStoredRun takes over the process of stored, if that still runs. After a failure, only Reset may follow.
func (e *Engine) attachStoredRun(stored storedRun) (*server, error) {
	if err := errors.Join(e.Process.Attach(stored.Process), e.openLog()); err != nil {
		return nil, err
	}
	if e.log.Load() == nil {
		return nil, errors.New("the data has no transaction log")
	}
	running := connectServer(stored.serverRun)
	running.Defaults = stored.Baseline
	running.baseline.Store(&stored.Baseline)
	running.isReady.Store(true)
	if previous := e.server.Swap(running); previous != nil {
		previous.close()
	}
	return running, nil
}

// ReattachStandby implements engine.Adopter.
func (e *Engine) ReattachStandby(ctx context.Context) bool {
	stored, err := e.readRun()
	if err != nil || stored.HasOwnListeners || stored.ConfigurationDigest != e.computeConfigurationDigest() || e.IsEmpty() {
		return false
	}
	running, err := e.attachStoredRun(stored)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, demotionTimeout)
	defer cancel()
	// A promotion enables the wait first, and a demotion disables it last.
	var isStandby bool
	err = running.admin.QueryRowContext(ctx, "SELECT @@global.super_read_only AND NOT @@global.rpl_semi_sync_source_enabled").Scan(&isStandby)
	running.fillPools(ctx)
	return err == nil && isStandby
}

// SuspendPrimary implements engine.Adopter. The files of a primary are always current.
func (*Engine) SuspendPrimary(context.Context) error { return nil }

// ResumePrimary implements engine.Adopter. A seal exists only in the agent's memory, and the caller has excluded it.
func (e *Engine) ResumePrimary(ctx context.Context, id engine.ProcessID) error {
	stored, err := e.readRun()
	if err != nil {
		return err
	}
	if stored.Process != id {
		return fmt.Errorf("%s describes process %d, expected %d", e.getPath(runFileName), stored.Process.PID, id.PID)
	}
	running, err := e.attachStoredRun(stored)
	if err != nil {
		return err
	}
	if !running.HasOwnListeners {
		// Its source was a port of the previous run.
		if err := running.runStatements(ctx, "STOP REPLICA IO_THREAD"); err != nil {
			return err
		}
	}
	return e.resumeCapture(ctx, running)
}

// resumeCapture continues the log of a server that has run without a capture. A dump acknowledges its start, so that must be saved.
func (e *Engine) resumeCapture(ctx context.Context, running *server) error {
	start, log := e.readSavedPosition(), e.log.Load()
	if start.serverUUID != running.UUID {
		return fmt.Errorf("%s has no position of this run of the server", e.getPath(logDirectoryName, positionFileName))
	}
	var isWaitEnabled bool
	if err := errors.Join(log.DiscardPartial(), running.admin.QueryRowContext(ctx, "SELECT @@global.rpl_semi_sync_source_enabled").Scan(&isWaitEnabled)); err != nil {
		return err
	}
	c, err := e.startCapture(ctx, running, start)
	if err != nil {
		return err
	}
	if isWaitEnabled {
		c.enableAcknowledgements()
	}
	// Any replica that reaches a server's own listeners could acknowledge a commit.
	if !running.HasOwnListeners {
		c.tasks.Go(func() {
			if err := c.resumeMonitor(running); err != nil && c.ctx.Err() == nil {
				slog.Warn(unmonitoredWarning, "resource", e.Resource.Name, "error", err)
			}
		})
	}
	c.tasks.Go(c.watchProperties)
	e.capture.Store(c)
	return nil
}

// resumeMonitor trusts the semi-synchronous wait only once all is saved that may have become visible without it.
func (c *capture) resumeMonitor(running *server) error {
	monitor, err := semisync.NewMonitor(running.Process.PID)
	if err != nil {
		return err
	}
	status, err := running.readStatus(c.ctx, "Rpl_semi_sync_source_status")
	if err != nil || status != "ON" {
		return errors.Join(fmt.Errorf("the status Rpl_semi_sync_source_status is %q, expected ON", status), err)
	}
	if err := c.awaitBinlogEnd(c.ctx); err != nil {
		return err
	}
	c.monitor.Store(monitor)
	return nil
}

// AssumeEpoch implements engine.Adopter. Promote then appends the entry that begins the epoch, if the log lacks it.
func (e *Engine) AssumeEpoch(epoch domain.Epoch) {
	if c := e.capture.Load(); c != nil {
		c.epoch = epoch
	}
}
