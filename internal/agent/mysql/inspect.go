package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
)

// adoptableValues are the global values that a running server must have already, with the remedy for any other.
var adoptableValues = []struct{ name, value, remedy string }{
	{"log_bin", "ON", "enable the binary log, which needs a restart"},
	{"gtid_mode", "ON", `follow "Enabling GTID Transactions Online" in MySQL's manual`},
	{"binlog_format", "ROW", "run SET GLOBAL binlog_format = ROW, and let the clients reconnect"},
	{"binlog_checksum", "CRC32", "run SET GLOBAL binlog_checksum = CRC32"},
	{"binlog_encryption", "OFF", "run SET GLOBAL binlog_encryption = OFF"},
	{"innodb_redo_log_encrypt", "OFF", "run SET GLOBAL innodb_redo_log_encrypt = OFF"},
	{"innodb_undo_log_encrypt", "OFF", "run SET GLOBAL innodb_undo_log_encrypt = OFF"},
	{"innodb_log_group_home_dir", "./", "move the redo log into the data directory"},
	{"innodb_doublewrite_dir", "", "move the doublewrite files into the data directory"},
	{"default_storage_engine", "InnoDB", "run SET GLOBAL default_storage_engine = InnoDB"},
	// These have no option, so a copy could not take them over.
	{"default_collation_for_utf8mb4", "utf8mb4_0900_ai_ci", "set it back"},
	{"foreign_key_checks", "ON", "set it back"},
	{"unique_checks", "ON", "set it back"},
	{"sql_auto_is_null", "OFF", "set it back"},
	{"sql_safe_updates", "OFF", "set it back"},
	{"sql_select_limit", "18446744073709551615", "set it back"},
}

// clonedNames are the variables that must be equal on a server and its copy.
var clonedNames = []string{"character_set_filesystem", "character_set_server", "collation_server", "innodb_data_file_path", "innodb_page_size", "lower_case_table_names"}

// serverChecks concern a running server that is to be adopted.
var serverChecks = []check{
	{
		query: `SELECT name FROM JSON_TABLE('["SELECT", "INSERT", "PROCESS", "RELOAD", "REPLICATION CLIENT", "REPLICATION SLAVE", "BACKUP_ADMIN", "SUPER", "SYSTEM_USER"]',
			'$[*]' COLUMNS (name varchar(64) PATH '$')) required WHERE CAST(name AS BINARY) NOT IN (
			SELECT CAST(PRIVILEGE_TYPE AS BINARY) FROM information_schema.USER_PRIVILEGES WHERE CAST(REPLACE(GRANTEE, '''', '') AS BINARY) = CAST(CURRENT_USER() AS BINARY))`,
		problem: "admin_user lacks the privileges", remedy: "run GRANT ALL ON *.* for it",
	},
	{
		query: `SELECT CONCAT('connection ', PROCESSLIST_ID, ' of ', PROCESSLIST_USER, ' has ', VARIABLE_NAME, ' = ', VARIABLE_VALUE)
			FROM performance_schema.threads STRAIGHT_JOIN performance_schema.variables_by_thread USING (THREAD_ID)
			WHERE NAME = 'thread/sql/one_connection' AND @@global.binlog_format = 'ROW' AND ` + unloggedCondition,
		problem: "the writes of some sessions would differ on the replicas", remedy: "let those clients reconnect, or run KILL for them",
	},
	{
		query:   "SELECT CONCAT('''', CHANNEL_NAME, '''') FROM performance_schema.replication_connection_configuration",
		problem: "the server has the replication channels", remedy: "if it is the primary, run RESET REPLICA ALL; if it is a standby, stop it and empty its data directory",
	},
	{
		query:   "SELECT PLUGIN_NAME FROM information_schema.PLUGINS WHERE PLUGIN_NAME IN ('group_replication', 'rpl_semi_sync_master', 'rpl_semi_sync_slave')",
		problem: "the agents cannot run beside the plugins", remedy: "run UNINSTALL PLUGIN",
	},
	{
		query:   "SELECT 'performance_schema_session_connect_attrs_size' FROM DUAL WHERE @@global.performance_schema_session_connect_attrs_size BETWEEN 0 AND 63",
		problem: "the agent could not tell the proxies' sessions from direct clients with so low a", remedy: "remove that option, which needs a restart",
	},
}

// Inspect implements engine.Adopter. Only a running primary is adopted with its data, since no file shows a stopped server's settings,
// and a replica that an agent has not copied has no transaction log.
func (e *Engine) Inspect(ctx context.Context, _ *api.Inspection) (inspection api.Inspection) {
	id, err := e.findProcess()
	switch {
	case err != nil || id.PID != 0:
		inspection.Server, inspection.PID = api.ServerUnknown, id.PID
		if err == nil {
			err = e.inspectRunning(ctx, &inspection)
		}
	case e.IsEmpty():
		inspection.Server, err = api.ServerEmpty, e.checkForeignFiles()
	default:
		inspection.Server = api.ServerStopped
		err = errors.New("no MySQL of the agent's user runs on this data; start it if it is the primary, or else empty the data directory, which then gets a copy")
	}
	for _, problem := range []error{err, e.checkExecutable(ctx)} {
		if problem != nil {
			inspection.Problems = append(inspection.Problems, problem.Error())
		}
	}
	return inspection
}

func (e *Engine) inspectRunning(ctx context.Context, inspection *api.Inspection) error {
	inspection.Problems = engine.FindManagers(ctx, inspection.PID)
	if process, err := procfs.NewProc(inspection.PID); err == nil {
		if stat, _ := process.Stat(); strings.Contains(engine.ReadCommandLine(stat.PPID), "mysqld_safe ") {
			inspection.Problems = append(inspection.Problems, fmt.Sprintf("mysqld_safe restarts the server; run `kill -KILL %d`, which leaves the server running", stat.PPID))
		}
	}
	running, err := e.connectUnmanaged(ctx)
	if err != nil {
		return err
	}
	running.closeIdleConnections()
	globals, err := running.readGlobals(ctx)
	if err != nil {
		return err
	}
	if inspection.Version = globals["version"]; !strings.HasPrefix(inspection.Version, supportedRelease) {
		return fmt.Errorf("the server has version %q, expected MySQL %sx with performance_schema = ON; upgrade it, or list it as an external resource", inspection.Version, supportedRelease)
	}
	state, err := e.QueryMemberState(ctx, false)
	if err != nil {
		return err
	}
	if state.IsStandby {
		inspection.Server = api.ServerStandby
		return errors.New("a standby or a read-only server cannot be adopted; stop it and empty its data directory, which then gets a copy")
	}
	inspection.Server, inspection.Changes = api.ServerPrimary, e.listChanges(globals)
	for _, expected := range adoptableValues {
		if actual := globals[expected.name]; actual != expected.value {
			inspection.Problems = append(inspection.Problems, fmt.Sprintf("%s is %q, expected %q; %s", expected.name, actual, expected.value, expected.remedy))
		}
	}
	settings := e.mergeSettings()
	for _, name := range clonedNames {
		if value, isSet := settings[toOptionName(name)]; isSet && !strings.EqualFold(value, globals[name]) {
			inspection.Problems = append(inspection.Problems, fmt.Sprintf("%s is %q, and a copy cannot have %q; remove it from the resource's settings", name, globals[name], value))
		}
	}
	if globals["log_bin"] == "ON" {
		if _, _, err := running.readBinlogStatus(ctx); err != nil {
			inspection.Problems = append(inspection.Problems, err.Error())
		}
	}
	unwaived := slices.DeleteFunc(slices.Clone(waivableChecks), func(c check) bool { return slices.Contains(e.ListWaivers(), c.name) })
	problems, err := running.listProblems(ctx, slices.Concat(serverChecks, dataChecks, unwaived))
	inspection.Problems = append(inspection.Problems, problems...)
	return err
}

func (e *Engine) listChanges(globals map[string]string) (changes []api.SettingChange) {
	addChanges := func(values map[string]string, effect api.ChangeEffect) {
		for _, name := range slices.Sorted(maps.Keys(values)) {
			variable := strings.ReplaceAll(name, "-", "_")
			if current := globals[variable]; !strings.EqualFold(current, values[name]) {
				changes = append(changes, api.SettingChange{Name: variable, Current: current, Required: values[name], Effect: effect})
			}
		}
	}
	addChanges(selectRequired(attachedNames), api.EffectReload)
	addChanges(map[string]string{waitSettingName: "ON"}, api.EffectReload)
	addChanges(selectRequired([]string{"disabled_storage_engines", "mysqlx", "skip_name_resolve"}), api.EffectNextStart)
	addChanges(e.Resource.Settings, api.EffectNextStart)
	return changes
}
