package postgres

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
)

var majorVersionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)`)

// readOutput returns the standard output of a program, without its last newline.
func readOutput(ctx context.Context, path string, arguments ...string) (string, error) {
	var messages strings.Builder
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", strings.TrimSuffix(path+": "+strings.TrimSpace(messages.String()), ": "), err)
	}
	return strings.TrimSuffix(string(output), "\n"), nil
}

// readMajorVersion returns the major version of the installed server.
func (e *Engine) readMajorVersion(ctx context.Context) (string, error) {
	output, err := readOutput(ctx, e.getToolPath("postgres"), "--version")
	if err != nil {
		return "", err
	}
	match := majorVersionPattern.FindStringSubmatch(output)
	if match == nil {
		return "", fmt.Errorf("%s printed %q, expected a PostgreSQL version", e.getToolPath("postgres"), output)
	}
	return match[1], nil
}

// readConfiguredValue returns the value, in its base unit, that the setting called name would have in a
// server that is started with serverArguments.
func (e *Engine) readConfiguredValue(ctx context.Context, name string, serverArguments []string) (string, error) {
	return readOutput(ctx, e.getToolPath("postgres"), append([]string{"-C", name}, serverArguments...)...)
}
