package serverconfig

import (
	"cmp"
	"maps"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/unlogged"
	"siteshift.example/siteshift/internal/platform/files"
)

// RestoreSettingNames are left over from a point-in-time restore or from an earlier life as a standby. A
// primary ignores them. A standby would stop its replay, promote itself, or delete from the WAL archive.
var RestoreSettingNames = []string{
	"recovery_target", "recovery_target_lsn", "recovery_target_name", "recovery_target_time", "recovery_target_xid",
	"restore_command", "archive_cleanup_command", "recovery_end_command", promoteTriggerSettingName,
}

// promoteTriggerSettingName is an error from PostgreSQL 16 on.
const promoteTriggerSettingName = "promote_trigger_file"

// Configuration belongs to one server.
type Configuration struct {
	*instance.Instance
	localListeners atomic.Pointer[localListeners]
	restartedPID   atomic.Int64
}

// InvalidateCache makes the next start read the listeners from the files again.
func (c *Configuration) InvalidateCache() { c.localListeners.Store(nil) }

// GetInventorySettings returns the resource's settings under their canonical names.
func (c *Configuration) GetInventorySettings() map[string]string {
	settings := map[string]string{}
	for name, value := range c.Resource.Settings {
		settings[strings.ReplaceAll(strings.ToLower(name), "-", "_")] = value
	}
	return settings
}

// BuildSettings returns the settings that every server of the resource runs with.
func (c *Configuration) BuildSettings() map[string]string {
	standbyNames := make([]string, len(c.LocalPeers))
	for index, peer := range c.LocalPeers {
		standbyNames[index] = pgx.Identifier{peer}.Sanitize()
	}
	settings := map[string]string{"wal_keep_size": "16GB"}
	if c.Resource.HasReadReplica(c.Agent.Name) {
		// Nothing waits for its replay, and its other readers leave at max_read_lag.
		settings["max_standby_streaming_delay"], settings["max_standby_archive_delay"] = "6h", "6h"
	}
	maps.Copy(settings, c.GetInventorySettings())
	maps.Copy(settings, map[string]string{
		"listen_addresses":          c.GetPrivateHost(),
		"port":                      c.Port,
		"unix_socket_directories":   pgx.Identifier{c.SocketDirectory}.Sanitize(),
		"cluster_name":              c.Agent.Name,
		"fsync":                     "on",
		"full_page_writes":          "on",
		"wal_log_hints":             "on",
		"synchronous_commit":        "on",
		"synchronous_standby_names": "ANY 1 (" + strings.Join(standbyNames, ", ") + ")",
		// A crash must end the incarnation, since commits that were still waiting become visible.
		"restart_after_crash": "off",
		"hot_standby":         "on",
		"primary_conninfo": c.BuildConnectionString(instance.StreamTunnelPort,
			"replication") + " application_name=" + cmp.Or(c.Replica.StandbyName, c.Agent.Name),
		"primary_slot_name":             "",
		"wal_receiver_create_temp_slot": "off",
		"recovery_min_apply_delay":      "0",
		"recovery_target_timeline":      "latest",
		"wal_retrieve_retry_interval":   "5ms",
		"wal_receiver_status_interval":  "1s",
		"wal_receiver_timeout":          "5s",
		"wal_sender_timeout":            "10s",
	})
	for _, name := range RestoreSettingNames {
		settings[name] = ""
	}
	settings["recovery_end_command"] = unlogged.InstallCommand
	if version, _ := pgdata.ReadMajorVersion(c.DataDirectory); version != "15" {
		delete(settings, promoteTriggerSettingName)
	}
	return settings
}

// BuildServerArguments passes every setting on the command line, which ALTER SYSTEM cannot override.
func (c *Configuration) BuildServerArguments() []string {
	settings := c.BuildSettings()
	if original := c.Management.Get().Original; original != nil {
		c.addOriginalSettings(settings, original)
	}
	settings["hba_file"] = c.GetRuleCopyPath()
	if files.IsPresent(filepath.Join(c.WALDirectory, pgdata.BacklogDirectoryName)) {
		// This comes last, so that the arguments still count as current once the directory is gone.
		return append(c.FormatArguments(settings), "-c", "wal_recycle=off")
	}
	return c.FormatArguments(settings)
}

// addOriginalSettings completes settings with an adopted server's command line and files.
func (c *Configuration) addOriginalSettings(settings map[string]string, original *engine.OriginalServer) {
	if paths, isOriginal := c.GetPaths(); isOriginal {
		maps.Copy(settings, paths)
		for name, value := range original.CommandLine {
			if _, isSet := settings[name]; !isSet {
				settings[name] = value
			}
		}
	}
}
