package mysql

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// optionFileName is the only option file that a server reads. An adoption writes it to the data directory, and a copy keeps it or takes the upstream's.
	optionFileName = "siteshift.cnf"
	binlogName     = "binlog"
)

// requiredSettings override the option file and the inventory.
var requiredSettings = map[string]string{
	"gtid-mode": "ON", "enforce-gtid-consistency": "ON", "log-bin": binlogName, "log-replica-updates": "ON", "log-bin-index": binlogName + ".index",
	"binlog-format": "ROW", "binlog-checksum": "CRC32", "binlog-encryption": "OFF", "binlog-error-action": "ABORT_SERVER",
	"sync-binlog": "1", "innodb-flush-log-at-trx-commit": "1",
	// The other engines are neither copied nor rolled back. Temporary tables need MEMORY and MyISAM, so rewrite.go refuses those for the others.
	"disabled-storage-engines": "CSV,ARCHIVE,BLACKHOLE,FEDERATED", "default-storage-engine": "InnoDB",
	// An overdue event of an administrator would write before the server is read-only for it. A promotion starts the scheduler.
	"event-scheduler": "OFF",
	// SET PERSIST would override the command line.
	"persisted-globals-load": "OFF",
	"skip-name-resolve":      "ON", "skip-networking": "OFF", "mysqlx": "OFF", "daemonize": "OFF", "pid-file": "mysqld.pid", "read-only": "ON",

	"rpl-semi-sync-source-enabled": "OFF", "rpl-semi-sync-source-timeout": "4294967295", "rpl-semi-sync-source-wait-point": "AFTER_SYNC",
	"rpl-semi-sync-source-wait-no-replica": "ON", "rpl-semi-sync-source-wait-for-replica-count": "1", "rpl-semi-sync-replica-enabled": "ON",

	// Each start discards the relay log, and the agent sends no heartbeat.
	"skip-replica-start": "ON", "relay-log": "relay", "sync-relay-log": "0", "relay-log-recovery": "OFF", "replica-net-timeout": "31536000",
	"replica-preserve-commit-order": "ON", "replica-skip-errors": "OFF", "replica-exec-mode": "STRICT", "replica-max-allowed-packet": "1073741824",
	"replica-compressed-protocol": "OFF", "replica-parallel-type": "LOGICAL_CLOCK", "server-id-bits": "32",

	// The gate logs in with TLS where an account or the server requires that, and otherwise with the server's RSA key.
	"auto-generate-certs": "ON", "caching-sha2-password-auto-generate-rsa-keys": "ON", "sha256-password-auto-generate-rsa-keys": "ON",

	"clone-max-concurrency": "1", "clone-autotune-concurrency": "OFF", "clone-donor-timeout-after-network-failure": "0",
}

var schedulerOffPattern = regexp.MustCompile(`(?im)^\s*event[-_]scheduler\s*=\s*"?(OFF|DISABLED|0)`)

// hasEventScheduler reports whether the configuration, without requiredSettings, runs scheduled events.
func (e *Engine) hasEventScheduler() bool {
	options, _ := files.ReadIfPresent(e.getPath(optionFileName)) // The server has read it.
	if value, isSet := e.mergeSettings()["event-scheduler"]; isSet {
		options = formatOption("event-scheduler", value)
	}
	return !schedulerOffPattern.MatchString(options)
}

func (e *Engine) getServerPath() string { return cmp.Or(e.Agent.MySQLServerPath, processName) }

func (e *Engine) getSocketDirectory() string {
	return filepath.Join(cmp.Or(e.Agent.SocketDirectory, e.Agent.StateDirectory), e.Resource.Name)
}

func (e *Engine) getSocketPath() string { return filepath.Join(e.getSocketDirectory(), "mysql.sock") }

// mergeSettings returns the inventory's settings as options, overridden by each of overrides.
func (e *Engine) mergeSettings(overrides ...map[string]string) map[string]string {
	// A standby commits at most one transaction of each worker for two flushes, so the server's 4 fall behind a busy primary.
	// Each worker takes 9 MB. See journal/mysql-speed.md.
	settings := map[string]string{"replica-parallel-workers": "16"}
	if os.Geteuid() == 0 {
		settings["user"] = "root"
	}
	options, _ := files.ReadIfPresent(e.getPath(optionFileName)) // The server's start reports an unreadable file.
	for _, layer := range append([]map[string]string{e.replaceMissingDirectories(options), e.Resource.Settings}, overrides...) {
		for name, value := range layer {
			settings[toOptionName(name)] = value
		}
	}
	return settings
}

// buildArguments returns the option file, the inventory's settings, and then each of overrides.
func (e *Engine) buildArguments(overrides ...map[string]string) []string {
	arguments := []string{"--no-defaults"}
	if path := e.getPath(optionFileName); files.IsPresent(path) {
		arguments[0] = "--defaults-file=" + path
	}
	settings := e.mergeSettings(overrides...)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		arguments = append(arguments, "--"+name+"="+settings[name])
	}
	return arguments
}

// buildServerArguments returns the command line of running, whose data is in directory.
func (e *Engine) buildServerArguments(running *server, directory string, overrides map[string]string) []string {
	own := map[string]string{
		"report-host": e.Agent.Name, "datadir": directory, "socket": running.SocketPath, "init-file": running.getInitFilePath(), "server-id": strconv.FormatUint(uint64(running.id), 10),
	}
	arguments := e.buildArguments(requiredSettings, session.RequiredSettings, own, overrides)
	return append(arguments, "--plugin-load-add=semisync_source.so;semisync_replica.so;mysql_clone.so")
}
