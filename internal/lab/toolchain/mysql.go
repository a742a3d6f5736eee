package toolchain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	// MySQLVariable overrides the search for mysqld.
	MySQLVariable = "SITESHIFT_MYSQL_SERVER"
	// MySQLSuperuser is the account with every privilege that InitializeMySQL creates for any host.
	MySQLSuperuser = "admin"
)

// FindMySQL returns the path of the server of MySQL 8.4.
func FindMySQL() (string, error) {
	candidates := []string{os.Getenv(MySQLVariable)}
	if candidates[0] == "" {
		candidates = []string{"mysqld"}
		for _, checkout := range listCheckouts() {
			candidates = append(candidates, filepath.Join(checkout, ".tools", "mysql", "bin", "mysqld"))
		}
	}
	for _, candidate := range candidates {
		// MariaDB's server has the same name.
		if version, _ := exec.Command(candidate, "--no-defaults", "--version").Output(); strings.Contains(string(version), " Ver 8.4.") {
			path, err := exec.LookPath(candidate)
			if err == nil {
				path, err = filepath.EvalSymlinks(path)
			}
			absolute, absoluteErr := filepath.Abs(path)
			return absolute, errors.Join(err, absoluteErr)
		}
	}
	return "", fmt.Errorf("MySQL 8.4 is not installed: run `scripts/install-tools mysql` in a checkout, or set %s to mysqld", MySQLVariable)
}

// BuildSmallMySQLSettings returns the settings of a server that shares its host with many others.
func BuildSmallMySQLSettings() map[string]string {
	return map[string]string{
		"character_set_server": "utf8mb4", "collation_server": "utf8mb4_0900_ai_ci", "max_connections": "300", "table_open_cache": "400",
		"innodb_buffer_pool_size": "64M", "innodb_log_buffer_size": "8M", "innodb_redo_log_capacity": "32M", "innodb_doublewrite_pages": "8",
		// The host's limit of asynchronous requests would allow only a few servers.
		"innodb_use_native_aio": "OFF", "innodb_read_io_threads": "1", "innodb_write_io_threads": "1", "innodb_purge_threads": "1",
		"performance_schema_digests_size": "100", "performance_schema_error_size": "0",
		"performance_schema_events_statements_history_long_size": "0", "performance_schema_events_statements_history_size": "1",
	}
}

// InitializeMySQL creates data in dataDirectory, which account must own, with MySQLSuperuser, and an account and its schema that are
// both called name. name and password must be alphanumeric. Nothing is synced to disk.
func InitializeMySQL(ctx context.Context, account Account, dataDirectory, name, password string) error {
	path, err := FindMySQL()
	if err != nil {
		return err
	}
	scriptPath := dataDirectory + ".sql"
	script := fmt.Sprintf("CREATE DATABASE %[1]s;\nCREATE USER %[1]s IDENTIFIED BY '%[2]s', %[3]s IDENTIFIED BY '%[2]s';\n"+
		"GRANT ALL ON %[1]s.* TO %[1]s;\nGRANT ALL ON *.* TO %[3]s WITH GRANT OPTION;\n", name, password, MySQLSuperuser)
	defer os.Remove(scriptPath)
	if err := errors.Join(os.WriteFile(scriptPath, []byte(script), 0o600), account.GrantOwnership(scriptPath)); err != nil {
		return err
	}
	arguments := []string{"--no-defaults", "--initialize-insecure", "--datadir=" + dataDirectory, "--init-file=" + scriptPath, "--innodb-flush-method=nosync",
		"--tmpdir=" + filepath.Dir(dataDirectory)}
	if account == AccountCurrent && os.Geteuid() == 0 {
		arguments = append(arguments, "--user=root")
	}
	for name, value := range BuildSmallMySQLSettings() {
		arguments = append(arguments, "--"+name+"="+value)
	}
	command := exec.CommandContext(ctx, path, arguments...)
	command.Dir = "/"
	account.PrepareCommand(command)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("mysqld --initialize-insecure: %w: %s", err, output)
	}
	return nil
}
