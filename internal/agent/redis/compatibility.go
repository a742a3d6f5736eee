package redis

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/redis/session"
)

const (
	minMajorVersion = 7
	versionWaiver   = "redis_version"
	valkeyPrefix    = "Valkey "
)

var (
	executableVersionPattern = regexp.MustCompile(`(Redis )?[Ss]erver v=(\S+)`)
	releasePattern           = regexp.MustCompile(`^(?:` + valkeyPrefix + `)?(\d+)\.\d+`)
)

// requiredPermissions are examples of the commands that the agent and the replicas run as the default user.
var requiredPermissions = []string{
	"ACL DELUSER name", "ACL SETUSER name", "CLIENT KILL address", "CLIENT PAUSE timeout", "CLIENT UNBLOCK id", "CLIENT UNPAUSE",
	"CONFIG SET name value", "EXEC", "FUNCTION DELETE name", "FUNCTION LIST", "FUNCTION LOAD code", "MULTI", "PING", "PSYNC id offset",
	"REPLCONF", "REPLICAOF NO ONE", "SCRIPT EXISTS hash", "SCRIPT LOAD code",
	"ACL LIST", "CLIENT LIST", "CLIENT SETNAME name", "CONFIG GET name", "INFO",
}

// listDeniedCommands returns the examples that the ACL denies to the agent.
func (e *Engine) listDeniedCommands(ctx context.Context) (denied []string, err error) {
	commands := slices.Clone(requiredPermissions)
	if e.Resource.Cache {
		commands = append(commands, "FLUSHALL")
	}
	for _, command := range commands {
		var arguments []any
		for argument := range strings.FieldsSeq(command) {
			arguments = append(arguments, argument)
		}
		if arguments[0] = e.Driver.Renames.Load().GetCurrentName(arguments[0].(string)); arguments[0] == "" {
			continue
		}
		answer, err := e.client.ACLDryRun(ctx, "default", arguments...).Result()
		if err != nil {
			return nil, fmt.Errorf("ACL DRYRUN default %s has failed: %w", command, err)
		}
		if answer != "OK" {
			denied = append(denied, command)
		}
	}
	return denied, nil
}

// restorePermissions allows the agent's commands again, and reports whether it has changed a rule. That gives the default
// user no new power, since it works only if that user may change its own rules.
func (e *Engine) restorePermissions(ctx context.Context) (isChanged bool) {
	denied, _ := e.listDeniedCommands(ctx)
	for _, example := range denied {
		words := strings.Fields(example)
		rule := "+" + words[0]
		if slices.Contains(session.ContainerCommands, words[0]) {
			rule += "|" + words[1]
		}
		err := e.client.ACLSetUser(ctx, "default", rule).Err()
		slog.Warn("restoring a permission of the default user that the agent needs", "resource", e.Resource.Name, "rule", rule, "error", err)
		isChanged = isChanged || err == nil
	}
	return isChanged
}

// checkPermissions returns an error that names the commands which the ACL denies to the agent.
func (e *Engine) checkPermissions(ctx context.Context) error {
	denied, err := e.listDeniedCommands(ctx)
	if len(denied) > 0 {
		return fmt.Errorf("the agent logs in as the default user, which may not run %s; allow that in the ACL", strings.Join(denied, ", "))
	}
	return err
}

// checkVersion returns an error for the api.Inspection.Version of a server that has no function libraries.
func checkVersion(version string) error {
	if match := releasePattern.FindStringSubmatch(version); match != nil {
		if major, _ := strconv.Atoi(match[1]); major >= minMajorVersion {
			return nil
		}
	}
	return fmt.Errorf("version %q is not supported; install Redis %d or later, or Valkey", version, minMajorVersion)
}

// checkSameRelease returns an error unless two versions differ at most in their patch number. An older release
// can load neither the snapshot nor all commands of a newer one, and replication has to work in both directions.
func (e *Engine) checkSameRelease(subject, version, primaryVersion string) error {
	if primaryVersion == "" || releasePattern.FindString(version) == releasePattern.FindString(primaryVersion) || slices.Contains(e.ListWaivers(), versionWaiver) {
		return checkVersion(version)
	}
	return fmt.Errorf("%s has version %s, but the primary has %s; give both the same major and minor version, "+
		"or add %s to waived_findings and give up the rollback", subject, version, primaryVersion, versionWaiver)
}

// getServerVersion takes the fields of INFO server.
func getServerVersion(fields map[string]string) string {
	if version := fields["valkey_version"]; version != "" {
		return valkeyPrefix + version
	}
	return fields["redis_version"]
}

func (e *Engine) readServerVersion(ctx context.Context) (string, error) {
	sections, err := e.client.InfoMap(ctx, "server").Result()
	return getServerVersion(sections["Server"]), err
}

func (e *Engine) readExecutableVersion(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, e.serverPath, "--version").Output()
	match := executableVersionPattern.FindStringSubmatch(string(output))
	switch {
	case err != nil:
		return "", fmt.Errorf("%s --version: %w; set redis_server_path", e.serverPath, err)
	case match == nil:
		return "", fmt.Errorf("%s --version prints %q; set redis_server_path", e.serverPath, output)
	case match[1] == "":
		return valkeyPrefix + match[2], nil
	}
	return match[2], nil
}

// checkExecutable returns an error unless the agent can start a replica of a primary with primaryVersion, which
// may be empty.
func (e *Engine) checkExecutable(ctx context.Context, primaryVersion string) error {
	version, err := e.readExecutableVersion(ctx)
	if err != nil {
		return err
	}
	return e.checkSameRelease(e.serverPath, version, primaryVersion)
}

// ReadVersions returns this replica's versions and time.
func (e *Engine) ReadVersions(ctx context.Context) (versions api.RedisVersions) {
	versions.Executable, _ = e.readExecutableVersion(ctx)
	if e.Process.GetPID() != 0 {
		versions.Server, _ = e.readServerVersion(ctx)
	}
	versions.Time = e.ReadTime(ctx)
	return versions
}

// CheckPeerVersions returns an error unless this primary could follow the replica on agent, which has versions.
func (e *Engine) CheckPeerVersions(ctx context.Context, agent string, versions api.RedisVersions) error {
	own, err := e.readServerVersion(ctx)
	for _, version := range []string{versions.Server, versions.Executable} {
		if err == nil && version != "" {
			err = e.checkSameRelease("the Redis on "+agent, version, own)
		}
	}
	return err
}
