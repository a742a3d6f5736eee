package redis

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	generatedFileName = "siteshift.conf"
	maxIncludeDepth   = 16
)

// requiredCommands are used by the agent or the gate. They may be renamed, but not disabled.
var requiredCommands = strings.Fields("ACL CLIENT CONFIG FUNCTION INFO REPLICAOF")

// replicationCommands are sent under their original names: by a replica, or by a primary for an expiry, a script or a command that it rewrites.
var replicationCommands = strings.Fields(`PING PSYNC REPLCONF DEL EXEC HDEL HSET LMOVE LPOP MULTI PERSIST PEXPIREAT RPOP RPOPLPUSH SELECT SET SREM
	UNLINK XCLAIM XGROUP ZPOPMAX ZPOPMIN HPERSIST HPEXPIREAT`)

// oftenDisabledCommands exist in every supported version, so the absence of one reveals a rename-command.
var oftenDisabledCommands = strings.Fields("bgrewriteaof bgsave debug del eval flushall flushdb keys migrate module monitor save shutdown slaveof swapdb")

// readDirectives returns the directives of the configuration file at path and of those that it includes, with
// their names in lower case. directory is the server's working directory.
func readDirectives(path, directory string, depth int) (directives [][]string, err error) {
	if depth > maxIncludeDepth {
		return nil, fmt.Errorf("%s: includes are nested deeper than %d", path, maxIncludeDepth)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for index, line := range bytes.Split(content, []byte("\n")) {
		if trimmed := bytes.TrimSpace(line); len(trimmed) == 0 || trimmed[0] == '#' {
			continue
		}
		arguments, err := resp.SplitInline(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		directive := []string{strings.ToLower(string(arguments[0]))}
		for _, argument := range arguments[1:] {
			directive = append(directive, string(argument))
		}
		included := [][]string{directive}
		if directive[0] == "include" && len(directive) == 2 {
			included, err = readIncludedDirectives(directive[1], directory, depth+1)
		}
		if err != nil {
			return nil, err
		}
		directives = append(directives, included...)
	}
	return directives, nil
}

func resolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

func readIncludedDirectives(pattern, directory string, depth int) (directives [][]string, err error) {
	pattern = resolvePath(directory, pattern)
	paths := []string{pattern}
	if strings.ContainsAny(pattern, "*?[") {
		paths, err = filepath.Glob(pattern)
	}
	for _, path := range paths {
		included, err := readDirectives(path, directory, depth)
		if err != nil {
			return nil, err
		}
		directives = append(directives, included...)
	}
	return directives, err
}

// discoverConfiguration learns what no command reveals from the file of a server that has no stored configuration.
func (e *Engine) discoverConfiguration(path string) error {
	e.carried.mutex.Lock()
	defer e.carried.mutex.Unlock()
	if e.carried.get().FormatVersion != 0 || path == "" {
		return nil
	}
	directives, err := readDirectives(path, e.Replica.DataDirectory, 0)
	var found storedConfiguration
	for _, directive := range directives {
		switch {
		case directive[0] == "rename-command" && len(directive) == 3:
			found.Renames = append(found.Renames, directive[1:])
		case directive[0] == "loadmodule":
			found.Modules = append(found.Modules, directive[1:])
		}
	}
	slices.SortFunc(found.Modules, slices.Compare)
	e.useConfiguration(found)
	return err
}

// checkCommands returns the problems with the running server's renamed commands.
func (e *Engine) checkCommands(ctx context.Context) (problems []string) {
	renames := e.Driver.Renames.Load()
	for _, name := range slices.Concat(requiredCommands, replicationCommands) {
		if current := renames.GetCurrentName(name); slices.Contains(replicationCommands, name) && current != name {
			problems = append(problems, fmt.Sprintf("replication needs %s under that name; remove its rename-command", name))
		} else if current == "" {
			problems = append(problems, fmt.Sprintf("the agent needs %s, which is disabled; let rename-command give it a secret name instead", name))
		}
	}
	// COMMAND LIST returns the original names, and COMMAND INFO takes the current ones.
	names := slices.Concat(oftenDisabledCommands, e.client.CommandList(ctx, nil).Val())
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return strings.Contains(name, "|") || renames.GetCurrentName(name) == "" })
	query := []any{"COMMAND", "INFO"}
	for _, name := range names {
		query = append(query, renames.GetCurrentName(name))
	}
	descriptions, _ := e.client.Do(ctx, query...).Slice()
	for index, name := range names {
		if index < len(descriptions) && descriptions[index] == nil {
			problems = append(problems, fmt.Sprintf("the server's configuration file does not give the current name of %s; put its rename-command there", name))
		}
	}
	return problems
}

// encodeStartFile returns the configuration file of a server that the agent starts.
func encodeStartFile(stored storedConfiguration) []byte {
	var content bytes.Buffer
	writeDirective := func(name string, arguments ...string) {
		content.WriteString(name)
		for _, argument := range arguments {
			fmt.Fprintf(&content, ` "%s"`, strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`).Replace(argument))
		}
		content.WriteByte('\n')
	}
	for _, rename := range stored.Renames {
		writeDirective("rename-command", rename...)
	}
	for _, module := range stored.Modules {
		writeDirective("loadmodule", module...)
	}
	for _, name := range slices.Sorted(maps.Keys(stored.StartSettings)) {
		writeDirective(name, stored.StartSettings[name])
	}
	if count := stored.Settings["databases"]; count != "" { // the data cannot be loaded without it
		writeDirective("databases", count)
	}
	return content.Bytes()
}
