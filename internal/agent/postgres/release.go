package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
)

// standbyReturnTimeout is how long a released primary waits for its original synchronous standbys.
const standbyReturnTimeout = 3 * time.Second

// Release implements engine.Adopter. A server that still runs as the adoption found it needs only a
// reload. Any other has the agent's settings on its command line, and loses them by a restart.
func (e *Engine) Release(ctx context.Context, order engine.ReleaseOrder) (string, error) {
	if order.Step == api.DetachConfirm {
		return e.confirmWritable(ctx)
	}
	original := e.Management.Get().Original
	_, hasOriginalFiles := e.getConfigPaths()
	id, err := e.findServer()
	isAttached := err == nil && e.isOriginalProcess(id)
	// The original replication settings apply only below the original primary.
	isOriginalTopology := hasOriginalFiles && original.Primary == order.Primary
	keepsRunning := !e.IsEmpty() && (order.IsPrimary || order.IsAtOwningSite && (isOriginalTopology || order.StandbyUpstream != ""))
	outcome := describeRelease(order, keepsRunning, isAttached)
	if order.IsPrimary && e.IsEmpty() {
		return "", fmt.Errorf("%s holds no data", e.dataDirectory)
	}
	if order.Step == api.DetachPlan {
		return outcome, nil
	}
	// A handoff may have sealed the primary while the detach began.
	if id.PID > 0 {
		if err := id.Resume(); err != nil {
			return "", err
		}
	}
	if e.IsEmpty() {
		e.killServer()
		return outcome, nil
	}
	overrides := map[string]string{}
	switch {
	case order.IsPrimary && !isOriginalTopology:
		overrides[quorumSettingName] = ""
	case !order.IsPrimary && order.StandbyUpstream != "" && order.IsAtOwningSite:
		overrides["primary_conninfo"], overrides["primary_slot_name"] = order.StandbyUpstream, ""
	}
	if !isAttached || !keepsRunning {
		if err := e.stopGracefully(ctx); err != nil {
			return "", err
		}
	}
	if order.IsPrimary {
		err = removeIfPresent(e.getStandbySignalPath())
	} else {
		err = e.writeStandbySignal()
	}
	if err := errors.Join(err, e.restoreFiles(ctx, overrides)); err != nil || !keepsRunning {
		return outcome, err
	}
	if isAttached {
		err = syscall.Kill(id.PID, syscall.SIGHUP)
	} else {
		err = e.startReleased(ctx, overrides)
	}
	if err == nil && order.IsPrimary && isOriginalTopology {
		const query = `SELECT pg_create_physical_replication_slot(name, true) FROM unnest($1::name[]) AS name WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots)`
		err = e.withConnection(ctx, e.port, adminDatabase, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, query, original.Slots)
			return err
		})
	}
	return outcome, err
}

func describeRelease(order engine.ReleaseOrder, keepsRunning, isAttached bool) string {
	restart := "after one restart"
	if isAttached {
		restart = "with no restart"
	}
	switch {
	case order.IsPrimary:
		return "runs as a plain primary, " + restart
	case !keepsRunning:
		return "is stopped, and keeps its data and standby.signal"
	case order.StandbyUpstream != "":
		return "runs as a standby with the given primary_conninfo, " + restart
	default:
		return "runs as a standby with its original primary_conninfo, " + restart
	}
}

// restoreFiles removes everything that the agent has written, and then applies overrides.
func (e *Engine) restoreFiles(ctx context.Context, overrides map[string]string) error {
	e.primaryEpoch = 0
	e.setSealMethod(notSealed)
	if err := e.installConfiguration(); err != nil {
		return err
	}
	_, err := e.updateAccessRules(ctx, false)
	err = errors.Join(err, removeIfPresent(filepath.Join(e.dataDirectory, originFileName)), removeIfPresent(filepath.Join(e.dataDirectory, "promote")), removeIfPresent(e.getStandbyRecordPath()))
	lines := formatSettingLines(overrides)
	if original := e.Management.Get().Original; original != nil {
		lines = maps.Collect(maps.All(original.Replaced))
		maps.Copy(lines, formatSettingLines(overrides))
	}
	_, editErr := e.editSettingLines(autoFileName, lines)
	if _, isOriginal := e.getConfigPaths(); isOriginal || errors.Join(err, editErr) != nil {
		return errors.Join(err, editErr)
	}
	// A copy gets into its own file what it had on the command line, so that pg_ctl can start it.
	settings := map[string]string{"port": e.port}
	maps.Copy(settings, e.Resource.Settings)
	if addresses, _ := e.readConfiguredValue(ctx, "listen_addresses", e.formatArguments(nil)); !isWildcardList(addresses) {
		settings["listen_addresses"] = e.host
	}
	if directories, _ := e.readConfiguredValue(ctx, "unix_socket_directories", e.formatArguments(nil)); keepWritableDirectories(directories) != directories || isPresent(filepath.Join(directories, ".s.PGSQL."+e.port)) {
		settings["unix_socket_directories"] = pgx.Identifier{e.socketDirectory}.Sanitize()
	}
	_, err = e.editSettingLines(configFileName, formatSettingLines(settings))
	return err
}

// startReleased starts the server with its original command line, if it has one.
func (e *Engine) startReleased(ctx context.Context, overrides map[string]string) error {
	settings, logPath := map[string]string{}, ""
	if _, isOriginal := e.getConfigPaths(); isOriginal {
		original := e.Management.Get().Original
		maps.Copy(settings, original.CommandLine)
		maps.Copy(settings, original.Locations)
		// confirmWritable must be able to change the quorum, which restartOriginal has moved to a file.
		maps.DeleteFunc(settings, func(name, _ string) bool { _, found := overrides[name]; return found || name == quorumSettingName })
		logPath = original.LogPath
	}
	return e.startUntracked(ctx, settings, logPath)
}

// confirmWritable clears a quorum that no standby meets.
func (e *Engine) confirmWritable(ctx context.Context) (outcome string, err error) {
	id, err := e.findServer()
	if err != nil {
		return "", err
	}
	for deadline := time.Now().Add(standbyReturnTimeout); ; {
		var names string
		var isWritable bool
		// Only a commit shows whether the quorum is met. A cancelled wait would still succeed, so the connection is closed.
		attemptContext, cancel := context.WithTimeout(ctx, standbyReturnTimeout)
		err := e.withPlainConnection(attemptContext, func(connection *pgx.Conn) error {
			if err := connection.QueryRow(attemptContext, "SHOW synchronous_standby_names").Scan(&names); err != nil {
				return err
			}
			_, err := connection.Exec(attemptContext, "BEGIN READ WRITE; SET LOCAL synchronous_commit = on; SELECT pg_catalog.pg_logical_emit_message(true, 'siteshift', 'detach'); COMMIT")
			isWritable = err == nil
			return err
		})
		cancel()
		if isWritable || outcome != "" || names == "" && time.Now().After(deadline) {
			return outcome, err
		}
		if names != "" {
			outcome = fmt.Sprintf("synchronous_standby_names was %q, which no standby met, and is now empty in %s", names, autoFileName)
			_, err := e.editSettingLines(autoFileName, formatSettingLines(map[string]string{quorumSettingName: ""}))
			if err := errors.Join(err, syscall.Kill(id.PID, syscall.SIGHUP)); err != nil {
				return "", err
			}
		}
		if err := clock.Sleep(ctx, attachPollInterval); err != nil {
			return "", err
		}
	}
}

// stopGracefully stops whichever server runs in the data directory by a fast shutdown.
func (e *Engine) stopGracefully(ctx context.Context) error {
	id, err := e.findServer()
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if id.PID == 0 {
		return err
	}
	// The shutdown checkpoint then has little to write while clients are refused.
	_, _ = e.pool.Exec(ctx, "CHECKPOINT")
	e.Process.Forget()
	e.pool.Reset()
	var killAt time.Time
	for err = syscall.Kill(id.PID, syscall.SIGINT); err == nil; err = clock.Sleep(ctx, pollInterval) {
		if current, _ := e.Process.Identify(id.PID); current != id {
			return nil
		}
		// After the shutdown checkpoint, only a slow archiver or WAL sender can delay the exit.
		if control, _ := readControlFile(e.dataDirectory); control.State != controlStateShutDown {
			killAt = time.Now().Add(sealedStopTimeout)
		} else if time.Now().After(killAt) {
			_ = syscall.Kill(id.PID, syscall.SIGQUIT)
		}
	}
	return fmt.Errorf("stop the server with pid %d: %w", id.PID, err)
}

// startUntracked starts a server that the agent does not supervise, and waits until it accepts connections.
func (e *Engine) startUntracked(ctx context.Context, settings map[string]string, logPath string) error {
	if err := e.removeLockFiles(); err != nil {
		return err
	}
	exited, err := e.Process.StartUntracked(e.getToolPath("postgres"), e.formatArguments(settings), logPath)
	for ; err == nil; err = clock.Sleep(ctx, 5*pollInterval) {
		select {
		case <-exited:
			return errors.New("the server has exited at its start; see its log")
		default:
		}
		if slices.Contains([]string{"ready", "standby"}, e.readPIDFile()[7]) {
			_, err := e.findServer()
			return err
		}
	}
	return err
}
