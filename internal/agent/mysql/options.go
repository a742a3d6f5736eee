package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// hostVariablePattern matches the variables that name a host's files and addresses, or a server's part in replication, and the old names of others.
var hostVariablePattern = regexp.MustCompile(`^((admin|clone|gtid|log_bin_(basename|index)|mysqlx|relay_log|report|rpl_semi_sync|ssl)(_.*)?|` +
	`.*(_dir|_directory|_log_file|_key_path)|basedir|bind_address|datadir|init_file|log_bin|log_error|offline_mode|pid_file|port|(super_)?read_only|` +
	`server_id|socket|replica_(load_tmpdir|skip_errors)|(.*_)?slave(_.*)?)$`)

// checkExecutable returns an error unless the agent could start a supported server.
func (e *Engine) checkExecutable(ctx context.Context) error {
	output, err := exec.CommandContext(ctx, e.getServerPath(), "--no-defaults", "--version").Output()
	if err != nil {
		return fmt.Errorf("%s --version: %w; set mysql_server_path", e.getServerPath(), err)
	}
	if !strings.Contains(string(output), " Ver "+supportedRelease) {
		return fmt.Errorf("%s --version prints %q, expected MySQL %sx; set mysql_server_path", e.getServerPath(), strings.TrimSpace(string(output)), supportedRelease)
	}
	return nil
}

// readCompiledDefaults returns the default of each option, in the notation of a variable.
func (e *Engine) readCompiledDefaults(ctx context.Context) (map[string]string, error) {
	output, err := exec.CommandContext(ctx, e.getServerPath(), "--no-defaults", "--verbose", "--help").Output()
	_, table, hasTable := strings.Cut(string(output), "-------------\n")
	if err != nil || !hasTable {
		return nil, fmt.Errorf("%s --verbose --help has listed no options: %w", e.getServerPath(), err)
	}
	defaults := map[string]string{}
	notation := strings.NewReplacer("TRUE", "ON", "FALSE", "OFF", "(No default value)", "")
	for line := range strings.Lines(table) {
		name, value, _ := strings.Cut(line, " ")
		defaults[name] = notation.Replace(strings.TrimSpace(value))
	}
	return defaults, nil
}

// buildOptionFile returns the options with which another server has the values globals of running, and its plugins.
func (e *Engine) buildOptionFile(ctx context.Context, running *server, globals map[string]string) (string, error) {
	defaults, err := e.readCompiledDefaults(ctx)
	if err != nil {
		return "", err
	}
	// A copy has the plugins of INSTALL PLUGIN in its data.
	lines, err := running.listNames(ctx, `SELECT DISTINCT IF(PLUGIN_LIBRARY IS NULL, 'mysql-native-password = ON', CONCAT('plugin-load-add = ', PLUGIN_LIBRARY))
		FROM information_schema.PLUGINS WHERE PLUGIN_STATUS = 'ACTIVE' AND (PLUGIN_NAME = 'mysql_native_password' OR
		PLUGIN_LIBRARY NOT REGEXP '^(semisync_|mysql_clone)' AND CAST(PLUGIN_NAME AS BINARY) NOT IN (SELECT CAST(name AS BINARY) FROM mysql.plugin)) ORDER BY 1`)
	if err != nil {
		return "", err
	}
	plugins, err := running.listNames(ctx, "SELECT LOWER(PLUGIN_NAME) FROM information_schema.PLUGINS WHERE PLUGIN_LIBRARY IS NOT NULL")
	hostGroups, hostErr := formatHostGroups(running.Process.PID, globals)
	header := "# The settings of the adopted server. The resource's settings override them.\n" + hostGroups + "[mysqld]\n"
	return header + strings.Join(append(lines, formatChangedOptions(globals, defaults, plugins)...), "\n") + "\n", errors.Join(err, hostErr)
}

// formatChangedOptions compares values, since variables_info shows no source for some options, such as character_set_server.
func formatChangedOptions(globals, defaults map[string]string, plugins []string) (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(globals)) {
		option, value := toOptionName(name), globals[name]
		defaultValue, isOption := defaults[option]
		isExtension := strings.Contains(name, ".") || slices.ContainsFunc(plugins, func(plugin string) bool { return strings.HasPrefix(name, plugin+"_") })
		switch {
		case hostVariablePattern.MatchString(name) || value == "(built-in)":
		case name == "time_zone" && value != "SYSTEM":
			lines = append(lines, formatOption("default-time-zone", value))
		case isOption && defaultValue != "-1" && !isSameValue(value, defaultValue): // The server computes a size of -1.
			lines = append(lines, formatOption(option, value))
		case !isOption && isExtension && value != "":
			lines = append(lines, formatOption("loose-"+name, value))
		}
	}
	return lines
}

func isSameValue(first, second string) bool {
	if strings.Contains(first, ".") {
		firstNumber, firstErr := strconv.ParseFloat(first, 64)
		secondNumber, secondErr := strconv.ParseFloat(second, 64)
		return first == second || firstErr == nil && secondErr == nil && firstNumber == secondNumber
	}
	return first == second
}

func formatOption(name, value string) string {
	return name + ` = "` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`).Replace(value) + `"`
}
