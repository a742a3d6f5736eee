package engine

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// unitPattern matches the innermost service in a line of /proc/PID/cgroup.
	unitPattern = regexp.MustCompile(`(?m)^.*/([^/\n]+\.service)(?:/[^.\n]*)?$`)
	// supervisorNames restart a child that exits.
	supervisorNames = []string{"supervisord", "runsv", "s6-supervise", "supervise"}
)

// FindManagers returns a problem, with its remedy, for each service manager that would restart the
// process pid. Such a restart could bring back a primary that the agents have replaced.
func FindManagers(ctx context.Context, pid int) (problems []string) {
	stat, _ := readProcessStat(pid)
	if parent, err := readProcessStat(stat.PPID); err == nil && slices.Contains(supervisorNames, parent.Comm) {
		problems = append(problems, fmt.Sprintf("%s (pid %d) restarts the server; remove the server from its configuration and start it by hand", parent.Comm, parent.PID))
	}
	cgroups, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	return append(problems, findSystemdUnit(pid, string(cgroups), func(unit string) ([]byte, error) {
		arguments := []string{"show", "--property=MainPID,Restart,UnitFileState", "--", unit}
		if strings.Contains(string(cgroups), "/user@") {
			arguments = append([]string{"--user"}, arguments...)
		}
		return exec.CommandContext(ctx, "systemctl", arguments...).Output()
	})...)
}

func findSystemdUnit(pid int, cgroups string, showUnit func(unit string) ([]byte, error)) (problems []string) {
	match := unitPattern.FindStringSubmatch(cgroups)
	if match == nil {
		return nil
	}
	unit := match[1]
	output, err := showUnit(unit)
	if err != nil {
		return []string{fmt.Sprintf("the server runs in the systemd unit %s, and `systemctl show` has failed: %v; let the agent's user run it", unit, err)}
	}
	properties := map[string]string{}
	for line := range strings.Lines(string(output)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		properties[name] = value
	}
	// A server that was started by hand is in the unit of its shell, which does not restart it.
	if properties["MainPID"] != strconv.Itoa(pid) {
		return nil
	}
	if restart := properties["Restart"]; restart != "no" {
		problems = append(problems, fmt.Sprintf("the systemd unit %[1]s has Restart=%[2]s; run `systemctl edit %[1]s` and set Restart=no under [Service], which restarts nothing", unit, restart))
	}
	if properties["UnitFileState"] == "enabled" {
		problems = append(problems, fmt.Sprintf("the systemd unit %[1]s starts the server at boot; run `systemctl disable %[1]s`, without --now", unit))
	}
	return problems
}
