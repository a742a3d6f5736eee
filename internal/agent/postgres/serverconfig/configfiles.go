package serverconfig

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/protocol/hba"
)

// The configuration files in a data directory.
const (
	ConfigFileName = "postgresql.conf"
	AutoFileName   = "postgresql.auto.conf"
	hbaFileName    = "pg_hba.conf"
	// OriginFileName carries an adopted server's configuration to its copies.
	OriginFileName      = "siteshift_origin.json"
	originFormatVersion = 1
	copiedConfigHeader  = "# The configuration of the server that siteshift has copied this one from.\n"
)

// AccessRuleSuffix ends each line that an agent adds to pg_hba.conf or pg_ident.conf.
const AccessRuleSuffix = hba.ManagedRuleSuffix + "\n"

var (
	// AddressSettingNames say where a server listens.
	AddressSettingNames = []string{"listen_addresses", "port", "unix_socket_directories"}
	// FileSettingNames say where its configuration files are.
	FileSettingNames = []string{"config_file", "hba_file", "ident_file"}
	// hostSettingNames describe one server, and are not passed to its copies.
	hostSettingNames = slices.Concat(FileSettingNames, RestoreSettingNames, []string{
		"data_directory", "external_pid_file", "port", "cluster_name", "primary_conninfo",
		"primary_slot_name", "recovery_min_apply_delay",
	})
	settingLinePattern = regexp.MustCompile(`^\s*([\w.$]+)`)
)

func formatSettingLine(name, value string) string {
	return fmt.Sprintf("%s = '%s'\n", name, strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`).Replace(value))
}

// FormatSettingLines returns the line of a configuration file for each of settings.
func FormatSettingLines(settings map[string]string) map[string]string {
	lines := map[string]string{}
	for name, value := range settings {
		lines[name] = formatSettingLine(name, value)
	}
	return lines
}

// ReplaceSettingLines returns content with the given text in place of each named setting's lines, and
// the lines that it has removed.
func ReplaceSettingLines(content string, replacements map[string]string) (result string, removed map[string]string) {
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

// EditFile replaces the content of the file at path, and reports whether it has changed. The file
// keeps its mode, and a link to it stays a link.
func EditFile(path string, edit func(content string) string) (isChanged bool, err error) {
	content, err := files.ReadIfPresent(path)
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

// EditSettingLines applies ReplaceSettingLines to a file of the data directory.
func (c *Configuration) EditSettingLines(fileName string, replacements map[string]string) (isChanged bool, err error) {
	return EditFile(filepath.Join(c.DataDirectory, fileName), func(content string) string {
		edited, removed := ReplaceSettingLines(content, replacements)
		for name, text := range replacements {
			if removed[name] != text {
				return edited
			}
		}
		return content
	})
}

// GetPaths returns the paths of the configuration files. A server keeps its own unless a copy
// or a rewind has replaced them.
func (c *Configuration) GetPaths() (paths map[string]string, isOriginal bool) {
	paths = map[string]string{
		"config_file": filepath.Join(c.DataDirectory, ConfigFileName), "hba_file": filepath.Join(c.DataDirectory, hbaFileName),
		"ident_file": filepath.Join(c.DataDirectory, "pg_ident.conf"),
	}
	original := c.Management.Get().Original
	if original == nil {
		return paths, false
	}
	if content, err := os.ReadFile(original.Locations["config_file"]); err != nil || strings.HasPrefix(string(content), copiedConfigHeader) {
		return paths, false
	}
	for _, name := range FileSettingNames {
		paths[name] = original.Locations[name]
	}
	return paths, true
}

// GetRuleCopyPath returns the hba_file of a private server. It is beside pg_hba.conf if possible, which may name other files by relative paths.
func (c *Configuration) GetRuleCopyPath() string {
	paths, _ := c.GetPaths()
	directory := filepath.Dir(paths["hba_file"])
	if unix.Access(directory, unix.W_OK) != nil {
		directory = c.DataDirectory
	}
	return filepath.Join(directory, instance.RuleCopyName)
}

// RemoveAccessRules returns content without the lines that an agent has added.
func RemoveAccessRules(content string) string {
	var builder strings.Builder
	for line := range strings.Lines(content) {
		if !strings.HasSuffix(line, AccessRuleSuffix) {
			builder.WriteString(line)
		}
	}
	return builder.String()
}
