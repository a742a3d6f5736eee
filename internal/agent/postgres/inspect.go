package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
)

// minWALSenderCount covers two local standbys and the other site, each with a second connection for a copy.
const minWALSenderCount = 6

// managerSteps maps the start of an application_name to the steps that release the server.
var managerSteps = map[string]string{
	"Patroni":      "Patroni manages the server; run `patronictl pause --wait`, then `systemctl disable --now patroni` on every member, which leaves a paused cluster's servers running, then delete patroni.dynamic.json from each data directory",
	"repmgr":       "repmgrd manages the server; run `repmgr service pause`, then `systemctl disable --now repmgrd` on every node",
	"pgautofailov": "pg_auto_failover manages the server; stop pg_autoctl on every node and start the servers by hand",
}

// serverSetting is a row of pg_settings. Value is in the setting's base unit.
type serverSetting struct{ Name, Value, Display, Context, Source string }

func (s serverSetting) isOnCommandLine() bool { return s.Source == "command line" }

// findServer returns the server that runs in the data directory, or an error that wraps
// os.ErrNotExist. It links that server's socket to the path at which the engine expects it.
func (e *Engine) findServer() (engine.ProcessID, error) {
	lines := e.readPIDFile()
	pid, _ := strconv.Atoi(lines[0])
	id, err := e.Process.Identify(pid)
	if err != nil {
		return id, err
	}
	port, socketDirectory := lines[3], lines[4]
	switch {
	case port != e.port:
		return id, fmt.Errorf("the server has port %s, but its address in the inventory is %s", port, e.Replica.Address)
	case !filepath.IsAbs(socketDirectory):
		return id, fmt.Errorf("the server's first socket directory is %q; set unix_socket_directories to an absolute path and restart it", socketDirectory)
	case socketDirectory == e.socketDirectory:
		return id, nil
	}
	linkPath, target := e.getSocketPath(e.port), filepath.Join(socketDirectory, ".s.PGSQL."+port)
	if current, _ := os.Readlink(linkPath); current == target {
		return id, nil
	}
	e.pool.Reset()
	return id, errors.Join(os.MkdirAll(e.socketDirectory, 0o700), removeIfPresent(linkPath), os.Symlink(target, linkPath))
}

// readPIDFile returns the eight lines of postmaster.pid. Absent lines are empty.
func (e *Engine) readPIDFile() (lines [8]string) {
	content, _ := os.ReadFile(filepath.Join(e.dataDirectory, "postmaster.pid"))
	copy(lines[:], strings.Split(string(content), "\n"))
	for index := range lines {
		lines[index] = strings.TrimSpace(lines[index])
	}
	return lines
}

// withPlainConnection connects without adminSettings, which would hide the server's own values.
func (e *Engine) withPlainConnection(ctx context.Context, use func(*pgx.Conn) error) error {
	connection, err := pgx.Connect(ctx, e.buildConnectionString(e.port, adminDatabase))
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(connection)
}

func (e *Engine) readServerSettings(ctx context.Context) (map[string]serverSetting, error) {
	settings := map[string]serverSetting{}
	return settings, e.withPlainConnection(ctx, func(connection *pgx.Conn) error {
		rows, _ := connection.Query(ctx, "SELECT lower(name), coalesce(setting, ''), coalesce(pg_catalog.current_setting(name), ''), context, source FROM pg_catalog.pg_settings")
		list, err := pgx.CollectRows(rows, pgx.RowToStructByPos[serverSetting])
		for _, setting := range list {
			settings[setting.Name] = setting
		}
		return err
	})
}

// Inspect implements engine.Adopter.
func (e *Engine) Inspect(ctx context.Context, primary *api.Inspection) api.Inspection {
	inspection := api.Inspection{Server: api.ServerUnknown}
	addProblem := func(format string, values ...any) {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf(format, values...))
	}
	if control, err := readControlFile(e.dataDirectory); err == nil && !e.IsEmpty() {
		version, _ := os.ReadFile(filepath.Join(e.dataDirectory, "PG_VERSION"))
		inspection.SystemID, inspection.Version = control.SystemID, strings.TrimSpace(string(version))
	}
	id, err := e.findServer()
	switch {
	case err == nil:
		inspection.PID = id.PID
		err = e.inspectServer(ctx, &inspection)
	case errors.Is(err, os.ErrNotExist):
		inspection.Server, err = e.inspectDirectory()
	}
	if err != nil {
		addProblem("%v", err)
	}
	if _, err := readControlFile(e.dataDirectory); err == nil && isPresent(e.getRebuildFlagPath()) && !seeding.IsUnfinished(e.dataDirectory) {
		addProblem("%s marks the data in %s as unusable; remove that file to keep the data, or empty the directory", e.getRebuildFlagPath(), e.dataDirectory)
	}
	if primary != nil && primary.PID != 0 && inspection.Server == api.ServerStopped && !isPresent(e.getStandbySignalPath()) {
		addProblem("%s has no standby.signal, so it may have been a primary; start it as a standby, or empty it", e.dataDirectory)
	}
	expected := inspection
	if primary != nil {
		expected = *primary
	}
	if inspection.SystemID != 0 && inspection.SystemID != expected.SystemID {
		addProblem("%s has system identifier %d, but the primary has %d; correct data_directory or empty it", e.dataDirectory, inspection.SystemID, expected.SystemID)
	}
	if version, err := e.readMajorVersion(ctx); err != nil {
		addProblem("cannot run %v; set postgres_bin_directory", err)
	} else if expected.Version != "" && version != expected.Version {
		addProblem("%s has version %s, but the data has version %s; set postgres_bin_directory", e.getToolPath("postgres"), version, expected.Version)
	}
	for _, path := range expected.RequiredFiles {
		if inspection.PID == 0 && !isPresent(path) {
			addProblem("the primary's configuration names %s; install that file on this host", path)
		}
	}
	return inspection
}

func (e *Engine) inspectDirectory() (api.ServerState, error) {
	state := api.ServerStopped
	switch {
	case e.hasForeignFiles() && !e.isDataDirectory() && !e.isRebuilding():
		return api.ServerUnknown, fmt.Errorf("%s is neither empty nor a readable PostgreSQL data directory; correct data_directory", e.dataDirectory)
	case e.IsEmpty():
		state = api.ServerEmpty
	case !isPresent(filepath.Join(e.dataDirectory, configFileName)):
		return state, fmt.Errorf("%s has no %s; start its server, so that the agent can read its configuration", e.dataDirectory, configFileName)
	}
	listener, err := net.Listen("tcp", e.Replica.Address)
	if err != nil {
		return state, fmt.Errorf("no server runs in %s, but its address is not available: %w", e.dataDirectory, err)
	}
	return state, listener.Close()
}

func (e *Engine) inspectServer(ctx context.Context, inspection *api.Inspection) error {
	const accessRemedy = "allow user %[1]s in pg_hba.conf with `local all %[1]s peer` and `local replication %[1]s peer`, and reload it; " +
		"if the agent's operating system user is not %[1]s, set admin_user to a superuser of that name and restart the agents"
	var isStandby, isSuperuser bool
	var lsn domain.LSN
	var applications []string
	const query = `SELECT standby, current_setting('is_superuser')::bool,
		(CASE WHEN standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::int8,
		array(SELECT DISTINCT application_name FROM pg_stat_activity WHERE backend_type = 'client backend') FROM pg_is_in_recovery() AS standby`
	err := e.withConnection(ctx, e.port, adminDatabase, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query).Scan(&isStandby, &isSuperuser, &lsn, &applications)
	})
	if err != nil || !isSuperuser {
		return errors.Join(fmt.Errorf("the agent needs a superuser connection over the Unix socket; "+accessRemedy, e.Resource.AdminUser), err)
	}
	settings, err := e.readServerSettings(ctx)
	timeline, ancestors, historyErr := readNewestHistory(e.walDirectory)
	if err := errors.Join(err, historyErr); err != nil {
		return err
	}
	inspection.Server, inspection.Position = api.ServerPrimary, ancestors.findPosition(timeline, lsn)
	if isStandby {
		inspection.Server, inspection.Slot = api.ServerStandby, settings["primary_slot_name"].Value
	} else if control, err := readControlFile(e.dataDirectory); err != nil || domain.Timeline(control.Timeline) != timeline {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf("the last checkpoint is on timeline %d, but the newest history file in pg_wal is of timeline %d; run CHECKPOINT, and restore or remove history files until they agree", control.Timeline, timeline))
	}
	inspection.RequiredFiles = listRequiredFiles(settings, e.dataDirectory)
	inspection.Problems = slices.Concat(inspection.Problems, engine.FindManagers(ctx, inspection.PID), e.findManagers(settings, applications), e.findUnportableIncludes(settings))
	if connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", e.Replica.Address); err != nil {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf("the server has listen_addresses %q, and its address in the inventory does not work: %v", settings["listen_addresses"].Value, err))
	} else {
		_ = connection.Close()
	}
	connection, err := pgconn.Connect(ctx, e.buildConnectionString(e.port, adminDatabase)+" replication=true")
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); err == nil {
		_ = connection.Close(ctx)
	} else if !isRefusal || refusal.Code != codeTooManyConnections {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf("the agent needs a replication connection over the Unix socket; "+accessRemedy+": %[2]v", e.Resource.AdminUser, err))
	}
	inspection.Changes, err = e.listChanges(ctx, settings)
	return err
}

const codeTooManyConnections = "53300"

// findManagers finds the cluster managers, and Debian's start at boot.
func (e *Engine) findManagers(settings map[string]serverSetting, applications []string) (problems []string) {
	if isPresent(filepath.Join(e.dataDirectory, "patroni.dynamic.json")) {
		applications = append(applications, "Patroni")
	}
	for _, prefix := range slices.Sorted(maps.Keys(managerSteps)) {
		if slices.ContainsFunc(applications, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			problems = append(problems, managerSteps[prefix])
		}
	}
	startPath := filepath.Join(filepath.Dir(settings["config_file"].Value), "start.conf")
	if content, _ := os.ReadFile(startPath); regexp.MustCompile(`(?m)^\s*auto\b`).Match(content) {
		problems = append(problems, fmt.Sprintf("%s starts the server at boot, even after it has been replaced as the primary; change auto to manual there", startPath))
	}
	return problems
}

// buildRequiredSettings adds to buildSettings what replication needs of an existing server.
func (e *Engine) buildRequiredSettings(current map[string]serverSetting) map[string]string {
	required := e.buildSettings()
	if current["wal_level"].Value == "minimal" && required["wal_level"] == "" {
		required["wal_level"] = "replica"
	}
	if count, _ := strconv.Atoi(current["max_wal_senders"].Value); count < minWALSenderCount && required["max_wal_senders"] == "" {
		required["max_wal_senders"] = "10"
	}
	for _, name := range addressSettingNames {
		delete(required, name)
	}
	return required
}

// listChanges returns the difference between the running server's settings and the required ones.
func (e *Engine) listChanges(ctx context.Context, current map[string]serverSetting) (changes []api.SettingChange, err error) {
	required := e.buildRequiredSettings(current)
	for _, name := range slices.Sorted(maps.Keys(required)) {
		setting, value := current[name], required[name]
		if value == setting.Value || value == setting.Display {
			continue
		}
		if setting.Name != "" {
			baseValue, err := e.readConfiguredValue(ctx, name, e.formatArguments(map[string]string{"config_file": os.DevNull, name: value}))
			if err != nil {
				return nil, fmt.Errorf("setting %s: %w", name, err)
			}
			if baseValue == setting.Value {
				continue
			}
		}
		change := api.SettingChange{Name: name, Current: setting.Display, Required: value, Effect: api.EffectReload}
		isInInventory := slices.ContainsFunc(slices.Collect(maps.Keys(e.Resource.Settings)), func(key string) bool { return strings.EqualFold(key, name) })
		switch {
		case setting.Context != "postmaster" && !setting.isOnCommandLine():
		case setting.Context != "postmaster" || isInInventory || slices.Contains([]string{"wal_level", "max_wal_senders", "recovery_target_timeline"}, name):
			change.Effect = api.EffectRestart
		default:
			change.Effect = api.EffectNextStart
		}
		if name == "primary_conninfo" {
			change.Current, change.Required = strings.Repeat("(hidden)", min(1, len(setting.Value))), "(the agent)"
		}
		changes = append(changes, change)
	}
	return changes, nil
}
