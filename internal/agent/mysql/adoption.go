package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
)

// An adopted primary keeps its process and its clients. Its log begins at a new file of its binary log, the other replicas are
// copied from it, and its commits wait once the standbys of its site have caught up.

const (
	// maxQuorumDelay bounds the lag of the standbys, and so the stall, when commits begin to wait for them.
	maxQuorumDelay     = 250 * time.Millisecond
	quorumPollInterval = 100 * time.Millisecond
	waitSettingName    = "rpl_semi_sync_source_enabled"
)

var (
	// attachedNames are the required settings that an adopted server gets at once.
	attachedNames = []string{
		"binlog_error_action", "innodb_flush_log_at_trx_commit", "session_track_schema", "session_track_system_variables", "session_track_transaction_info",
		"sync_binlog",
	}
	// quorumNames are those that it gets together with waitSettingName.
	quorumNames = []string{
		"rpl_semi_sync_source_timeout", "rpl_semi_sync_source_wait_for_replica_count", "rpl_semi_sync_source_wait_no_replica", "rpl_semi_sync_source_wait_point",
	}
	// attachedPlugins maps each plugin that it needs to its library.
	attachedPlugins = map[string]string{"clone": "mysql_clone.so", "rpl_semi_sync_source": "semisync_source.so"}
)

// selectRequired returns the required value of each variable in names.
func selectRequired(names []string) map[string]string {
	values := map[string]string{}
	for _, name := range names {
		option := toOptionName(name)
		values[name] = requiredSettings[option] + session.RequiredSettings[option]
	}
	return values
}

// DescribeOriginal implements engine.Adopter. It also stores the server's settings for the copies.
func (e *Engine) DescribeOriginal(ctx context.Context, _ []string) (*engine.OriginalServer, error) {
	running, err := e.connectUnmanaged(ctx)
	if err != nil {
		return nil, err
	}
	globals, err := running.readGlobals(ctx)
	if err != nil {
		return nil, err
	}
	options, err := e.buildOptionFile(ctx, running, globals)
	if err != nil {
		return nil, err
	}
	original := &engine.OriginalServer{Process: running.Process, Replaced: map[string]string{waitSettingName: "OFF"}}
	for _, name := range slices.Concat(attachedNames, quorumNames, []string{waitSettingName}) {
		if value, exists := globals[name]; exists {
			original.Replaced[name] = value
		}
	}
	return original, errors.Join(e.removeLog(), durable.WriteFile(e.getPath(optionFileName), []byte(options)))
}

func (e *Engine) removeLog() error {
	e.endCapture()
	e.closeLog()
	return errors.Join(os.RemoveAll(e.getPath(logDirectoryName)), durable.SyncDirectory(e.Replica.DataDirectory))
}

// AttachPrimary implements engine.Adopter.
func (e *Engine) AttachPrimary(ctx context.Context) error {
	if c := e.capture.Load(); c != nil && c.ctx.Err() == nil {
		return nil
	}
	e.endCapture()
	running, err := e.connectUnmanaged(ctx)
	if err != nil {
		return err
	}
	if original := e.Management.Get().Original; original == nil || original.Process != running.Process {
		return errors.New("the server has restarted during its adoption; run `siteshift detach`, empty the other replicas, and adopt it again")
	}
	if err := errors.Join(e.Process.Attach(running.Process), e.openLog()); err != nil {
		return err
	}
	if e.log.Load() == nil {
		if err := e.beginAdoptedLog(ctx, running); err != nil {
			return err
		}
	}
	stored, err := e.readRun()
	if err != nil {
		return err
	}
	running.baseline.Store(&stored.Baseline)
	return e.resumeCapture(ctx, running)
}

// beginAdoptedLog can be repeated, since it creates the log last.
func (e *Engine) beginAdoptedLog(ctx context.Context, running *server) error {
	installed, err := running.listNames(ctx, "SELECT PLUGIN_NAME FROM information_schema.PLUGINS")
	for name, library := range attachedPlugins {
		if err == nil && !slices.Contains(installed, name) {
			err = running.runStatements(ctx, fmt.Sprintf("INSTALL PLUGIN %s SONAME '%s'", name, library))
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(running.setGlobals(ctx, selectRequired(attachedNames)), os.MkdirAll(e.getPath(logDirectoryName), 0o700)); err != nil {
		return err
	}
	baseline, err := session.ReadDefaults(ctx, running.Inspector)
	if err != nil {
		return err
	}
	maps.Copy(baseline, selectRequired(quorumNames))
	paths := binlogPaths{Base: baseline["log_bin_basename"], Index: baseline["log_bin_index"]}
	if err := errors.Join(e.writeRun(running, baseline), e.writeBinlogPaths(paths), e.removeIdentity(), running.commitFirstGTID(ctx)); err != nil {
		return err
	}
	// A rotation waits for the commits of the previous file, so the GTIDs that are read afterwards include them. The capture skips those in the new file.
	if err := running.runStatements(ctx, "FLUSH NO_WRITE_TO_BINLOG BINARY LOGS"); err != nil {
		return err
	}
	start, _, err := running.readBinlogStatus(ctx)
	if err != nil {
		return err
	}
	positions, err := e.openPositionFile()
	if err != nil {
		return err
	}
	start.offset = binlog.FirstOffset
	if err := errors.Join(positions.writePosition(start), positions.file.Close()); err != nil {
		return err
	}
	return e.createLog(ctx, running)
}

// commitFirstGTID is the counterpart of gtid_purged in adoptStoppedData. The server's own replicas could not reconnect after that.
func (s *server) commitFirstGTID(ctx context.Context) error {
	pool := s.openPool()
	defer pool.Close()
	connection, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	for _, statement := range []string{"SET gtid_next = '" + newUUID() + ":1'", "BEGIN", "COMMIT"} {
		if _, err := connection.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// EnableQuorum implements engine.Adopter. It returns once every commit that has not waited is saved.
func (e *Engine) EnableQuorum(ctx context.Context) error {
	running, c := e.server.Load(), e.capture.Load()
	if c == nil {
		return errNotPrimary
	}
	for isCaughtUp := false; !isCaughtUp; {
		if err := errors.Join(clock.Sleep(ctx, quorumPollInterval), context.Cause(c.ctx)); err != nil {
			return err
		}
		if startedAt := time.Now(); int(e.voterCount.Load()) >= len(e.LocalPeers) {
			if err := c.awaitBinlogEnd(ctx); err != nil {
				return err
			}
			isCaughtUp = time.Since(startedAt) < maxQuorumDelay
		}
	}
	count, err := running.readStatus(ctx, "Rpl_semi_sync_source_clients")
	if err != nil || count != "1" {
		return errors.Join(fmt.Errorf("the server has %s semi-synchronous replicas, expected only the agent; the agents' standbys have caught up, "+
			"so set rpl_semi_sync_replica_enabled = OFF on the others, and restart their replication", count), err)
	}
	if err := errors.Join(running.setGlobals(ctx, selectRequired(quorumNames)), running.setGlobals(ctx, map[string]string{waitSettingName: "ON"})); err != nil {
		return err
	}
	c.enableAcknowledgements()
	return c.awaitBinlogEnd(ctx)
}

func toOptionName(variable string) string { return strings.ReplaceAll(variable, "_", "-") }
