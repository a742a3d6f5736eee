package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/durable"
)

const (
	configFileName = "postgresql.conf"
	autoFileName   = "postgresql.auto.conf"
	hbaFileName    = "pg_hba.conf"
	// originFileName carries an adopted server's configuration to its copies.
	originFileName      = "siteshift_origin.json"
	originFormatVersion = 1
	copiedConfigHeader  = "# The configuration of the server that siteshift has copied this one from.\n"
)

var (
	addressSettingNames = []string{"listen_addresses", "port", "unix_socket_directories"}
	fileSettingNames    = []string{"config_file", "hba_file", "ident_file"}
	// hostSettingNames describe one server, and are not passed to its copies.
	hostSettingNames = slices.Concat(fileSettingNames, []string{
		"data_directory", "external_pid_file", "port", "cluster_name", "primary_conninfo", "primary_slot_name", "synchronous_standby_names", "recovery_min_apply_delay",
	})
	settingLinePattern = regexp.MustCompile(`^\s*([\w.$]+)`)
	// includePattern matches a reference to another file in pg_hba.conf or pg_ident.conf.
	includePattern = regexp.MustCompile(`(?m)^(?:\s*include\w*\s+"?|[^#\n]*[\s,]@)([^/"\s][^"\s,]*)`)
)

// origin is the content of originFileName.
type origin struct {
	FormatVersion int               `json:"format_version"`
	Agent         string            `json:"agent"`
	Files         map[string]string `json:"files"`
}

func formatSettingLine(name, value string) string {
	return fmt.Sprintf("%s = '%s'\n", name, strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`).Replace(value))
}

func formatSettingLines(settings map[string]string) map[string]string {
	lines := map[string]string{}
	for name, value := range settings {
		lines[name] = formatSettingLine(name, value)
	}
	return lines
}

// replaceSettingLines returns content with the given text in place of each named setting's lines, and
// the lines that it has removed.
func replaceSettingLines(content string, replacements map[string]string) (result string, removed map[string]string) {
	var builder strings.Builder
	removed = map[string]string{}
	for line := range strings.Lines(content) {
		line = strings.TrimSuffix(line, "\n") + "\n"
		name := strings.ToLower(strings.TrimSpace(settingLinePattern.FindString(line)))
		if _, isReplaced := replacements[name]; isReplaced {
			removed[name] += line
		} else {
			builder.WriteString(line)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(replacements)) {
		builder.WriteString(replacements[name])
	}
	return builder.String(), removed
}

func readOptionalFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

// editFile replaces the content of the file at path, and reports whether it has changed. The file
// keeps its mode, and a link to it stays a link.
func editFile(path string, edit func(content string) string) (isChanged bool, err error) {
	content, err := readOptionalFile(path)
	edited := edit(content)
	if err != nil || edited == content {
		return false, err
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	info, statErr := os.Stat(path)
	if err := durable.WriteFile(path, []byte(edited)); err != nil || statErr != nil {
		return err == nil, err
	}
	return true, os.Chmod(path, info.Mode().Perm())
}

// editSettingLines applies replaceSettingLines to a file of the data directory.
func (e *Engine) editSettingLines(fileName string, replacements map[string]string) (isChanged bool, err error) {
	return editFile(filepath.Join(e.dataDirectory, fileName), func(content string) string {
		edited, removed := replaceSettingLines(content, replacements)
		for name, text := range replacements {
			if removed[name] != text {
				return edited
			}
		}
		return content
	})
}

// getConfigPaths returns the paths of the configuration files. A server keeps its own unless a copy
// or a rewind has replaced them.
func (e *Engine) getConfigPaths() (paths map[string]string, isOriginal bool) {
	paths = map[string]string{
		"config_file": filepath.Join(e.dataDirectory, configFileName), "hba_file": filepath.Join(e.dataDirectory, hbaFileName),
		"ident_file": filepath.Join(e.dataDirectory, "pg_ident.conf"),
	}
	original := e.Management.Get().Original
	if original == nil {
		return paths, false
	}
	if content, err := os.ReadFile(original.Locations["config_file"]); err != nil || strings.HasPrefix(string(content), copiedConfigHeader) {
		return paths, false
	}
	for _, name := range fileSettingNames {
		paths[name] = original.Locations[name]
	}
	return paths, true
}

// addOriginalSettings completes settings with an adopted server's command line, files and addresses.
func (e *Engine) addOriginalSettings(settings map[string]string) {
	original := e.Management.Get().Original
	if original == nil {
		return
	}
	settings["listen_addresses"] = original.Locations["listen_addresses"]
	if directories := keepWritableDirectories(original.Locations["unix_socket_directories"]); directories != "" {
		settings["unix_socket_directories"] += "," + directories
	}
	if paths, isOriginal := e.getConfigPaths(); isOriginal {
		maps.Copy(settings, paths)
		for name, value := range original.CommandLine {
			if _, isSet := settings[name]; !isSet {
				settings[name] = value
			}
		}
	}
}

// keepWritableDirectories filters a value of unix_socket_directories. A directory under /run is lost at boot.
func keepWritableDirectories(list string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(list, ","), func(directory string) bool {
		return unix.Access(strings.Trim(directory, `" `), unix.W_OK) != nil
	}), ",")
}

// publishOrigin writes this adopted server's configuration into its data directory, as one
// postgresql.conf without includes and without the agent's settings.
func (e *Engine) publishOrigin(ctx context.Context) error {
	paths, isOriginal := e.getConfigPaths()
	if !isOriginal {
		return nil
	}
	original := e.Management.Get().Original
	settings := map[string]string{}
	var name, value string
	rows, _ := e.pool.Query(ctx, "SELECT lower(name), setting FROM pg_file_settings WHERE sourcefile !~ '/postgresql\\.auto\\.conf$' AND setting IS NOT NULL ORDER BY seqno")
	if _, err := pgx.ForEachRow(rows, []any{&name, &value}, func() error { settings[name] = value; return nil }); err != nil {
		return err
	}
	maps.Copy(settings, original.CommandLine)
	hostLines := map[string]string{}
	for _, name := range hostSettingNames {
		hostLines[name] = ""
	}
	if !isWildcardList(original.Locations["listen_addresses"]) {
		hostLines["listen_addresses"] = ""
	}
	// The command line has priority over postgresql.auto.conf, so the copy must not have these there.
	autoLines := maps.Clone(hostLines)
	for name := range original.CommandLine {
		autoLines[name] = ""
	}
	auto, autoErr := readOptionalFile(filepath.Join(e.dataDirectory, autoFileName))
	hba, hbaErr := readOptionalFile(paths["hba_file"])
	ident, identErr := readOptionalFile(paths["ident_file"])
	auto, _ = replaceSettingLines(auto, original.Replaced)
	auto, _ = replaceSettingLines(auto, autoLines)
	config, _ := replaceSettingLines(copiedConfigHeader, formatSettingLines(settings))
	config, _ = replaceSettingLines(config, hostLines)
	content, err := json.Marshal(origin{FormatVersion: originFormatVersion, Agent: e.Agent.Name, Files: map[string]string{
		configFileName: config, autoFileName: auto, hbaFileName: removeAccessRules(hba), "pg_ident.conf": ident,
	}})
	if err := errors.Join(err, autoErr, hbaErr, identErr); err != nil {
		return err
	}
	_, err = editFile(filepath.Join(e.dataDirectory, originFileName), func(string) string { return string(content) })
	return err
}

func isWildcardList(addresses string) bool {
	return slices.Contains([]string{"*", "0.0.0.0", "::"}, strings.TrimSpace(addresses))
}

// installConfiguration replaces what a copy or a rewind has brought of another server's files.
func (e *Engine) installConfiguration() error {
	path := filepath.Join(e.dataDirectory, originFileName)
	content, err := readOptionalFile(path)
	var received origin
	if content != "" {
		err = json.Unmarshal([]byte(content), &received)
	}
	if content != "" && err == nil && received.FormatVersion != originFormatVersion {
		err = fmt.Errorf("format_version is %d, but this build reads version %d", received.FormatVersion, originFormatVersion)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if content != "" && received.Agent != e.Agent.Name {
		for name, content := range received.Files {
			err = errors.Join(err, durable.WriteFile(filepath.Join(e.dataDirectory, filepath.Base(name)), []byte(content)))
		}
		if err != nil {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	_, err = editFile(filepath.Join(e.dataDirectory, hbaFileName), func(content string) string {
		if strings.HasPrefix(content, e.formatAccessHeader()) {
			return content
		}
		return removeAccessRules(content)
	})
	return err
}

// listRequiredFiles returns the files outside dataDirectory without which the server does not start.
func listRequiredFiles(settings map[string]serverSetting, dataDirectory string) (paths []string) {
	var names []string
	if settings["ssl"].Value == "on" {
		names = []string{"ssl_cert_file", "ssl_key_file", "ssl_ca_file", "ssl_crl_file", "ssl_dh_params_file"}
	}
	if settings["logging_collector"].Value == "on" {
		names = append(names, "log_directory")
	}
	for _, name := range names {
		if path := settings[name].Value; filepath.IsAbs(path) && !isWithin(dataDirectory, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

func isWithin(directory, path string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

// findUnportableIncludes finds references that would break when a copy gets the file in its data directory.
func (e *Engine) findUnportableIncludes(settings map[string]serverSetting) (problems []string) {
	for _, name := range []string{"hba_file", "ident_file"} {
		path := settings[name].Value
		content, _ := readOptionalFile(path)
		if match := includePattern.FindStringSubmatch(content); match != nil && !isWithin(e.dataDirectory, path) {
			problems = append(problems, fmt.Sprintf("%s refers to %s by a relative path; make it absolute, and install that file on every data host", path, match[1]))
		}
	}
	return problems
}
