package adoption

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
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

// minWALSenderCount covers two local standbys and the other site, each with a second connection for a copy.
const minWALSenderCount = 6

// PatroniProblem is the problem of a server that Patroni manages.
const PatroniProblem = "Patroni manages the server; apply patroni_api, so that the agents answer a load balancer's health checks, " +
	"then pass --stop-patroni; or run `patronictl pause --wait`, then `systemctl disable --now patroni` on every member, " +
	"which leaves a paused cluster's servers running, then delete patroni.dynamic.json from each data directory"

// managerSteps maps the start of an application_name to the steps that release the server.
var managerSteps = map[string]string{
	"Patroni":      PatroniProblem,
	"repmgr":       "repmgrd manages the server; run `repmgr service pause`, then `systemctl disable --now repmgrd` on every node",
	"pgautofailov": "pg_auto_failover manages the server; stop pg_autoctl on every node and start the servers by hand",
}

// WithPlainConnection connects without adminSettings, which would hide the server's own values. Its queries
// must qualify each function, since the owner of the database chooses the search_path.
func (a *Adopter) WithPlainConnection(ctx context.Context, use func(*pgx.Conn) error) error {
	connection, err := pgx.Connect(ctx, a.BuildConnectionString(a.Port, instance.AdminDatabase)+" role=none")
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(connection)
}

// DescribeData sets the system identifier and the version of inspection, unless the replica is empty.
func (a *Adopter) DescribeData(inspection *api.Inspection) {
	if control, err := pgdata.ReadControlFile(a.DataDirectory); err == nil && !a.IsEmpty() {
		inspection.SystemID = control.SystemID
		inspection.Version, _ = pgdata.ReadMajorVersion(a.DataDirectory)
	}
}

// Inspect implements engine.Adopter.
func (a *Adopter) Inspect(ctx context.Context, primary *api.Inspection) api.Inspection {
	inspection := api.Inspection{Server: api.ServerUnknown}
	addProblem := func(format string, values ...any) {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf(format, values...))
	}
	a.DescribeData(&inspection)
	if _, err := pgdata.OpenLog(a.DataDirectory); errors.Is(err, pgdata.ErrUnsupported) {
		addProblem("%v", err)
	}
	id, err := a.FindServer()
	switch {
	case err == nil:
		inspection.PID = id.PID
		err = a.inspectServer(ctx, &inspection)
	case errors.Is(err, os.ErrNotExist):
		inspection.Server, err = a.inspectDirectory()
	}
	if err != nil {
		addProblem("%v", err)
	}
	if inspection.Server == api.ServerStopped {
		a.inspectStoppedServer(ctx, &inspection)
	}
	inspection.Problems = append(inspection.Problems, a.findSyncedSlots(inspection.IsInRecovery || inspection.Server == api.ServerStandby)...)
	if inspection.Server == api.ServerStopped || inspection.Server == api.ServerStandby {
		inspection.LogTail = a.ReadLogTail()
	}
	if _, err := pgdata.ReadControlFile(a.DataDirectory); err == nil && files.IsPresent(a.GetRebuildFlagPath()) && !seeding.IsUnfinished(a.DataDirectory) {
		addProblem("%s marks the data in %s as unusable; remove that file to keep the data, or empty the directory", a.GetRebuildFlagPath(), a.DataDirectory)
	}
	if primary != nil && primary.PID != 0 && inspection.Server == api.ServerStopped && !files.IsPresent(a.GetStandbySignalPath()) {
		addProblem("%s has no standby.signal, so it may have been a primary; start it as a standby, or empty it", a.DataDirectory)
	}
	expected := inspection
	if primary != nil {
		expected = *primary
	}
	if inspection.SystemID != 0 && inspection.SystemID != expected.SystemID {
		addProblem("%s has system identifier %d, but the primary has %d; correct data_directory or empty it", a.DataDirectory, inspection.SystemID, expected.SystemID)
	}
	if version, err := a.ReadMajorVersion(ctx); err != nil {
		addProblem("cannot run %v; set postgres_bin_directory", err)
	} else if expected.Version != "" && version != expected.Version {
		addProblem("%s has version %s, but the data has version %s; set postgres_bin_directory", a.GetToolPath("postgres"), version, expected.Version)
	}
	for _, path := range expected.RequiredFiles {
		if inspection.PID == 0 && !files.IsPresent(path) {
			addProblem("the primary's configuration names %s; install that file on this host", path)
		}
	}
	for _, name := range expected.RequiredVariables {
		if _, isSet := os.LookupEnv(name); !isSet {
			addProblem("the primary runs with the environment variable %s, which a server that this agent starts would lack; set it in the agent's service", name)
		}
	}
	return inspection
}

func (a *Adopter) inspectDirectory() (api.ServerState, error) {
	state := api.ServerStopped
	switch {
	case a.HasForeignFiles():
		return api.ServerUnknown, fmt.Errorf("%s is neither empty nor a readable PostgreSQL data directory; correct data_directory", a.DataDirectory)
	case a.IsEmpty():
		state = api.ServerEmpty
	case !files.IsPresent(filepath.Join(a.DataDirectory, serverconfig.ConfigFileName)):
		return state, fmt.Errorf("%s has no %s; start its server, so that the agent can read its configuration", a.DataDirectory, serverconfig.ConfigFileName)
	}
	if err := a.CheckAddressIsFree(); err != nil {
		return state, fmt.Errorf("no server runs in %s, but its address is not available: %w", a.DataDirectory, err)
	}
	return state, nil
}

func (a *Adopter) inspectServer(ctx context.Context, inspection *api.Inspection) error {
	const accessRemedy = "allow user %[1]s in pg_hba.conf with `local all %[1]s peer` and `local replication %[1]s peer`, and reload it; " +
		"if the agent's operating system user is not %[1]s, set admin_user to a superuser of that name and restart the agents"
	var isStandby, isSuperuser bool
	var lsn domain.LSN
	var applications []string
	const query = `SELECT standby, current_setting('is_superuser')::bool,
		(CASE WHEN standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::int8,
		array(SELECT DISTINCT application_name FROM pg_stat_activity WHERE backend_type = 'client backend') FROM pg_is_in_recovery() AS standby`
	err := a.WithConnection(ctx, a.Port, instance.AdminDatabase, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query).Scan(&isStandby, &isSuperuser, &lsn, &applications)
	})
	if err != nil || !isSuperuser {
		return errors.Join(fmt.Errorf("the agent needs a superuser connection over the Unix socket; "+accessRemedy, a.Resource.AdminUser), err)
	}
	settings, err := a.readServerSettings(ctx)
	timeline, ancestors, historyErr := pgdata.ReadNewestHistory(a.WALDirectory)
	if err := errors.Join(err, historyErr); err != nil {
		return err
	}
	inspection.Server, inspection.Position = api.ServerPrimary, ancestors.FindPosition(timeline, lsn)
	if isStandby {
		inspection.Server, inspection.Slot = api.ServerStandby, settings["primary_slot_name"].Value
	} else if control, err := pgdata.ReadControlFile(a.DataDirectory); err != nil || domain.Timeline(control.Timeline) != timeline {
		inspection.Problems = append(inspection.Problems, fmt.Sprintf("the last checkpoint is on timeline %d, "+
			"but the newest history file in pg_wal is of timeline %d; run CHECKPOINT, and restore or remove history files until they agree", control.Timeline, timeline))
	}
	inspection.RequiredFiles = listRequiredFiles(settings, a.DataDirectory)
	inspection.RequiredVariables = listRequiredVariables(inspection.PID, settings["archive_command"].Value)
	if !isStandby {
		inspection.Problems = append(inspection.Problems, a.findCronProblems(ctx, settings)...)
		inspection.Problems = append(inspection.Problems, a.findLinkedFiles(settings)...)
		if err := a.CheckArchiveAccess(ctx, false); err != nil {
			inspection.Problems = append(inspection.Problems, err.Error())
		}
	}
	inspection.Problems = slices.Concat(inspection.Problems, engine.FindManagers(ctx, inspection.PID),
		a.findManagers(settings, applications), a.findUnportableIncludes(settings))
	if connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", a.Replica.Address); err != nil {
		inspection.Problems = append(inspection.Problems,
			fmt.Sprintf("the server has listen_addresses %q, and its address in the inventory does not work: %v", settings["listen_addresses"].Value, err))
	} else {
		_ = connection.Close()
	}
	connection, err := pgconn.Connect(ctx, a.BuildConnectionString(a.Port, instance.AdminDatabase)+" replication=true")
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); err == nil {
		_ = connection.Close(ctx)
	} else if !isRefusal || refusal.Code != codeTooManyConnections {
		inspection.Problems = append(inspection.Problems,
			fmt.Sprintf("the agent needs a replication connection over the Unix socket; "+accessRemedy+": %[2]v", a.Resource.AdminUser, err))
	}
	inspection.Problems = append(inspection.Problems, a.checkStandbySlots(settings[standbySlotsSettingName].Value)...)
	settingChanges, settingError := a.listChanges(ctx, settings)
	subscriptionChanges, err := a.listSubscriptionChanges(ctx)
	inspection.Changes = slices.Concat(settingChanges, subscriptionChanges)
	subscriptionProblems, subscriptionError := a.Subscriptions.ListProblems(ctx)
	inspection.Problems = append(inspection.Problems, subscriptionProblems...)
	return errors.Join(settingError, err, subscriptionError)
}

const codeTooManyConnections = "53300"

// findManagers finds the cluster managers, and Debian's start at boot.
func (a *Adopter) findManagers(settings map[string]serverSetting, applications []string) (problems []string) {
	if files.IsPresent(filepath.Join(a.DataDirectory, "patroni.dynamic.json")) {
		applications = append(applications, "Patroni")
	}
	for _, prefix := range slices.Sorted(maps.Keys(managerSteps)) {
		if slices.ContainsFunc(applications, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			problems = append(problems, managerSteps[prefix])
		}
	}
	startPath := filepath.Join(filepath.Dir(settings["config_file"].Value), "start.conf")
	if content, err := files.ReadIfPresent(startPath); err != nil {
		problems = append(problems, err.Error())
	} else if regexp.MustCompile(`(?m)^\s*auto\b`).MatchString(content) {
		problems = append(problems,
			fmt.Sprintf("%s starts the server at boot, even after it has been replaced as the primary; change auto to manual there", startPath))
	}
	return problems
}
