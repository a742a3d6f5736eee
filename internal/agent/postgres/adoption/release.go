package adoption

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/agent/postgres/subscriptions"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const startPollInterval = 5 * time.Millisecond

var errExitedAtStart = errors.New("the server has exited at its start; see its log")

// Release implements engine.Adopter. A server that still runs as the adoption found it needs only a
// reload. Any other has the agent's settings on its command line, and loses them by a restart.
func (a *Adopter) Release(ctx context.Context, order engine.ReleaseOrder) (string, error) {
	if order.Step == api.DetachConfirm {
		if err := a.Triggers.RemoveTriggers(ctx, allTriggers...); err != nil {
			slog.Warn("an event trigger remains, but has no effect", "resource", a.Resource.Name, "error", err)
		}
	}
	if order.Step == api.DetachConfirm && a.Management.Get().ClearedQuorum != "" {
		return a.restoreQuorum(ctx, order.StandbyUpstream != "")
	} else if order.Step == api.DetachConfirm {
		return a.confirmWritable(ctx)
	}
	original := a.Management.Get().Original
	_, hasOriginalFiles := a.Configuration.GetPaths()
	id, err := a.FindServer()
	isAttached := err == nil && a.isOriginalProcess(id)
	// The original replication settings apply only below the original primary.
	isOriginalTopology := hasOriginalFiles && original.Primary == order.Primary
	keepsRunning := !a.IsEmpty() && (order.IsPrimary || order.IsAtOwningSite && (isOriginalTopology || order.StandbyUpstream != ""))
	outcome := describeRelease(order, keepsRunning, isAttached)
	if order.IsPrimary && a.IsEmpty() {
		return "", fmt.Errorf("%s holds no data", a.DataDirectory)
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
	if a.IsEmpty() {
		a.KillServer()
		a.Direct.Close()
		return outcome, nil
	}
	overrides := map[string]string{}
	if !order.IsPrimary && order.StandbyUpstream != "" && order.IsAtOwningSite {
		overrides["primary_conninfo"], overrides["primary_slot_name"] = order.StandbyUpstream, ""
	}
	if hasOriginalFiles && !isAttached {
		if err := a.addRestartSettings(ctx, overrides); err != nil {
			return "", err
		}
	}
	if !isAttached {
		// Prepared transactions and clients depend on the limits that this replica has taken from a primary.
		for _, argument := range a.Configuration.GetLimitArguments() {
			if name, value, isSetting := strings.Cut(argument, "="); isSetting {
				overrides[name] = value
			}
		}
	}
	if order.IsPrimary && !isAttached && id.PID > 0 {
		if err := a.endCommitWaits(ctx); err != nil {
			slog.Warn("a session with temporary tables may delay the shutdown", "resource", a.Resource.Name, "error", err)
		}
	}
	if !isAttached || !keepsRunning {
		if err := a.StopGracefully(ctx); err != nil {
			return "", err
		}
	}
	// Another replica may lack them, and pg_rewind would then declare checksums for its pages.
	if !isAttached && a.Management.Get().HasAddedChecksums {
		if err := pgdata.WriteChecksumSetting(a.DataDirectory, false); err != nil {
			return "", err
		}
	}
	if order.IsPrimary {
		err = files.RemoveIfPresent(a.GetStandbySignalPath())
	} else {
		err = a.WriteStandbySignal()
	}
	err = errors.Join(err, pgdata.SetChecksumMarker(a.DataDirectory, false), a.Slots.RemoveManagedSlots(ctx, order.IsPrimary, isAttached && keepsRunning))
	if err != nil || !keepsRunning {
		return outcome, errors.Join(err, a.restoreFiles(ctx, overrides))
	}
	runReleased := func() error {
		err := a.restoreFiles(ctx, overrides)
		if err == nil && order.IsPrimary && !isOriginalTopology {
			err = a.clearQuorum(ctx)
		}
		switch {
		case err != nil:
			return err
		case isAttached:
			return syscall.Kill(id.PID, syscall.SIGHUP)
		}
		return a.startReleased(ctx, overrides)
	}
	// Another replica of this host can take a free Unix socket between its selection and the start. The second selection omits it.
	if err = runReleased(); errors.Is(err, errExitedAtStart) {
		err = runReleased()
	}
	if err == nil && order.IsPrimary {
		err = a.WithConnection(ctx, a.Port, instance.AdminDatabase, func(admin *pgx.Conn) error {
			if err := slots.RemoveOrigins(ctx, admin); err != nil {
				slog.Warn("the unused rows for the logical slots remain in pg_replication_origin", "resource", a.Resource.Name, "error", err)
			}
			return subscriptions.RestoreSubscriptions(ctx, admin)
		})
	}
	if err == nil && order.IsPrimary && isOriginalTopology {
		// A slot retains WAL only once its standby has connected, since the detach may leave that stopped.
		const query = `SELECT pg_create_physical_replication_slot(name) ` +
			`FROM unnest($1::name[]) AS name WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots)`
		err = a.WithConnection(ctx, a.Port, instance.AdminDatabase, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, query, original.Slots)
			return err
		})
	}
	return outcome, err
}

// NeedsRestartForRelease reports whether an agent has started the running server.
func (a *Adopter) NeedsRestartForRelease() bool { return !a.isOriginalProcess(a.Process.GetID()) }

// PrepareRelease does the slow part of a primary's restart, if Release needs one, while clients are still served.
func (a *Adopter) PrepareRelease(ctx context.Context) (needsRestart bool, err error) {
	if !a.NeedsRestartForRelease() {
		return false, nil
	}
	return true, a.PrepareShutdown(ctx)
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
func (a *Adopter) restoreFiles(ctx context.Context, overrides map[string]string) error {
	a.OnRelease()
	a.Subscriptions.Close()
	a.Direct.Close()
	a.mutex.Lock()
	a.settings = nil
	a.mutex.Unlock()
	if err := errors.Join(a.ReleasePostmasterPipe(), a.Configuration.InstallFiles(), a.Configuration.RemoveManagedSettings()); err != nil {
		return err
	}
	_, err := a.Access.UpdateRules(ctx, false)
	for _, path := range []string{
		filepath.Join(a.DataDirectory, serverconfig.OriginFileName), filepath.Join(a.DataDirectory, "promote"), a.GetStandbyRecordPath(),
		a.Configuration.GetRuleCopyPath(),
	} {
		err = errors.Join(err, files.RemoveIfPresent(path))
	}
	lines := serverconfig.FormatSettingLines(overrides)
	if original := a.Management.Get().Original; original != nil {
		lines = maps.Collect(maps.All(original.Replaced))
		maps.Copy(lines, serverconfig.FormatSettingLines(overrides))
	}
	settings := map[string]string{"port": a.Port}
	maps.Copy(settings, a.Configuration.GetInventorySettings())
	_, isOriginal := a.Configuration.GetPaths()
	_, editErr := a.Configuration.EditSettingLines(serverconfig.AutoFileName, lines)
	if isOriginal || errors.Join(err, editErr) != nil {
		return errors.Join(err, editErr)
	}
	// A copy gets into its own file what it had on the command line, so that pg_ctl can start it.
	a.Configuration.AddReleasedListeners(ctx, settings)
	if _, err := a.Configuration.EditSettingLines(serverconfig.ConfigFileName, serverconfig.FormatSettingLines(settings)); err != nil {
		return err
	}
	// ALTER SYSTEM on the adopted server must not override them.
	for name := range settings {
		settings[name] = serverconfig.FormatSettingLines(overrides)[name]
	}
	_, err = a.Configuration.EditSettingLines(serverconfig.AutoFileName, settings)
	return err
}

// addRestartSettings adds to overrides the inventory's restart-only settings that differ from the adopted server's
// own. Its data may depend on them, as a logical slot does on wal_level.
func (a *Adopter) addRestartSettings(ctx context.Context, overrides map[string]string) error {
	descriptions, err := instance.ReadHostOutput(ctx, a.GetToolPath("postgres"), "--describe-config")
	if err != nil {
		return err
	}
	original := a.Management.Get().Original
	own := maps.Collect(maps.All(original.CommandLine))
	maps.Copy(own, original.Locations)
	for name, value := range a.Configuration.GetInventorySettings() {
		if !strings.Contains("\n"+descriptions, "\n"+name+"\tpostmaster\t") || original.Locations[name] != "" {
			continue
		}
		changed := maps.Clone(own)
		changed[name] = value
		// The server reports an invalid configuration at its start.
		current, _ := a.ReadConfiguredValue(ctx, name, a.FormatArguments(own))
		if required, _ := a.ReadConfiguredValue(ctx, name, a.FormatArguments(changed)); required != current {
			overrides[name] = value
		}
	}
	return nil
}

// startReleased starts the server with its original command line, if it has one.
func (a *Adopter) startReleased(ctx context.Context, overrides map[string]string) error {
	settings, logPath := map[string]string{}, ""
	if _, isOriginal := a.Configuration.GetPaths(); isOriginal {
		original := a.Management.Get().Original
		maps.Copy(settings, original.CommandLine)
		maps.Copy(settings, original.Locations)
		directories := a.Configuration.KeepUsableSocketDirectories(settings["unix_socket_directories"])
		settings["unix_socket_directories"] = cmp.Or(directories, pgx.Identifier{a.SocketDirectory}.Sanitize())
		// confirmWritable must be able to change the quorum, which restartOriginal has moved to a file.
		maps.DeleteFunc(settings, func(name, _ string) bool { _, found := overrides[name]; return found || name == quorumSettingName })
		logPath = original.LogPath
	}
	return a.startUntracked(ctx, settings, logPath)
}

// startUntracked starts a server that the agent does not supervise, and waits until it accepts connections.
func (a *Adopter) startUntracked(ctx context.Context, settings map[string]string, logPath string) error {
	if err := a.Configuration.RemoveLockFiles(); err != nil {
		return err
	}
	exited, err := a.Process.StartUntracked(a.GetToolPath("postgres"), a.FormatArguments(settings), logPath)
	for ; err == nil; err = clock.Sleep(ctx, startPollInterval) {
		select {
		case <-exited:
			return errExitedAtStart
		default:
		}
		if pgdata.ReadPIDFile(a.DataDirectory).IsStarted {
			_, err := a.FindServer()
			return err
		}
	}
	return err
}
