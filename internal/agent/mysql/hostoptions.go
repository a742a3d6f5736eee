package mysql

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/platform/files"
)

// Some of an adopted server's configuration depends on its host: its time zone, and the paths of its keys and directories.
// The option file keeps those in groups that no server reads, or the agent overrides them on a host that lacks the path.

const (
	// zoneGroup has the options name and rule, each of which is a value for the environment variable TZ.
	zoneGroup = "siteshift_time_zone"
	// keysGroup has the options for certificates and keys, which only a detached server uses.
	keysGroup = "siteshift_keys"

	zoneDirectory, localZonePath = "/usr/share/zoneinfo/", "/etc/localtime"
)

var (
	keyVariablePattern = regexp.MustCompile(`^(ssl_(ca|capath|cert|cipher|crl|crlpath|key)|.*_key_path)$`)
	// generatedKeyNames are the files that each server creates by itself.
	generatedKeyNames = []string{"", "ca.pem", "server-cert.pem", "server-key.pem", "private_key.pem", "public_key.pem"}
	// directoryFallbacks has the value of each option for a host that lacks its directory. The server would not start.
	directoryFallbacks = map[string]string{"secure-file-priv": "NULL", "tmpdir": os.TempDir(), "innodb-tmpdir": os.TempDir()}
)

// formatHostGroups describes the server with the process id pid and the variables globals.
func formatHostGroups(pid int, globals map[string]string) (string, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return "", err
	}
	environment, err := process.Environ()
	if err != nil {
		return "", fmt.Errorf("read the server's time zone: %w", err)
	}
	name, rule, err := describeZone(environment)
	lines := []string{"[" + zoneGroup + "]", formatOption("name", name), formatOption("rule", rule), "[" + keysGroup + "]"}
	for _, variable := range slices.Sorted(maps.Keys(globals)) {
		if keyVariablePattern.MatchString(variable) && !slices.Contains(generatedKeyNames, globals[variable]) {
			lines = append(lines, formatOption(toOptionName(variable), globals[variable]))
		}
	}
	return strings.Join(lines, "\n") + "\n", err
}

// describeZone returns the name of a process's time zone, if it has one, and its current rule in the notation of POSIX.
func describeZone(environment []string) (name, rule string, err error) {
	path, rule := localZonePath, "UTC0"
	if index := slices.IndexFunc(environment, func(entry string) bool { return strings.HasPrefix(entry, "TZ=") }); index >= 0 {
		if path = strings.TrimPrefix(environment[index][len("TZ="):], ":"); path == "" {
			return "", rule, nil
		} else if !filepath.IsAbs(path) {
			path, rule = zoneDirectory+path, path
		}
	}
	content, err := files.ReadIfPresent(path)
	if err != nil || content == "" {
		return "", rule, err
	}
	// The last line of a zone's file has the rule.
	content = strings.TrimSuffix(content, "\n")
	rule = content[strings.LastIndexByte(content, '\n')+1:]
	if !strings.HasPrefix(path, zoneDirectory) {
		path, err = filepath.EvalSymlinks(path)
	}
	if name, isNamed := strings.CutPrefix(path, zoneDirectory); isNamed {
		return name, rule, err
	}
	return "", rule, err
}

// parseOptionGroup returns the options of the groups with that name. It reads the notation of formatOption.
func parseOptionGroup(content, group string) map[string]string {
	options, isInGroup := map[string]string{}, false
	unescaper := strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\n`, "\n", `\r`, "\r")
	for line := range strings.Lines(content) {
		name, value, isOption := strings.Cut(line, "=")
		if name = strings.TrimSpace(name); strings.HasPrefix(name, "[") {
			isInGroup = name == "["+group+"]"
		} else if isInGroup && isOption && !strings.HasPrefix(name, "#") {
			options[toOptionName(name)] = unescaper.Replace(strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(value), `"`), `"`))
		}
	}
	return options
}

// buildEnvironment gives a server the adopted one's time zone, on which time_zone = SYSTEM depends.
func buildEnvironment(options string) []string {
	switch zone := parseOptionGroup(options, zoneGroup); {
	case zone["name"] != "" && files.IsPresent(zoneDirectory+zone["name"]):
		return []string{"TZ=:" + zoneDirectory + zone["name"]}
	case zone["rule"] != "":
		return []string{"TZ=" + zone["rule"]}
	}
	return nil
}

// applyEnvironment precedes the start of a server on the replica's data.
func (e *Engine) applyEnvironment() error {
	options, err := files.ReadIfPresent(e.getPath(optionFileName))
	e.Process.SetEnvironment(buildEnvironment(options))
	return err
}

// replaceMissingDirectories returns the directoryFallbacks that this host needs for the option file options.
func (e *Engine) replaceMissingDirectories(options string) map[string]string {
	fallbacks, configured := map[string]string{}, parseOptionGroup(options, "mysqld")
	for name, fallback := range directoryFallbacks {
		paths := filepath.SplitList(configured[name])
		if configured[name] != "NULL" && slices.ContainsFunc(paths, func(path string) bool { return !files.IsPresent(e.resolvePath(path)) }) {
			fallbacks[name] = fallback
		}
	}
	return fallbacks
}

// readKeyOptions returns the adopted server's options for certificates and keys, or else those of their files that this host lacks.
func (e *Engine) readKeyOptions() (keys map[string]string, missingPaths []string, err error) {
	options, err := files.ReadIfPresent(e.getPath(optionFileName))
	keys = parseOptionGroup(options, keysGroup)
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		if name != "ssl-cipher" && !files.IsPresent(e.resolvePath(keys[name])) {
			missingPaths = append(missingPaths, name+" = "+keys[name])
		}
	}
	if len(missingPaths) > 0 {
		keys = nil
	}
	return keys, missingPaths, err
}
