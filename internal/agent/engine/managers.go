package engine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/platform/files"
)

var (
	// unitPattern matches the innermost service in a line of /proc/PID/cgroup.
	unitPattern        = regexp.MustCompile(`(?m)^.*/([^/\n]+\.service)(?:/[^.\n]*)?$`)
	userManagerPattern = regexp.MustCompile(`/user@(\d+)\.service/`)
	// supervisorNames restart a child that exits.
	supervisorNames = []string{"supervisord", "runsv", "s6-supervise", "supervise"}
)

// FindManagers returns a problem, with its remedy, for each service manager that would restart the
// process pid. Such a restart could bring back a primary that the agents have replaced.
func FindManagers(ctx context.Context, pid int) (problems []string) {
	stat, statErr := readProcessStat(pid)
	parent, parentErr := readProcessStat(stat.PPID)
	cgroups, cgroupErr := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	if err := errors.Join(statErr, parentErr, cgroupErr); files.IsExhaustion(err) {
		return []string{fmt.Sprintf("the service manager of process %d is unknown: %v", pid, err)}
	}
	if parentErr == nil && slices.Contains(supervisorNames, parent.Comm) {
		problems = append(problems,
			fmt.Sprintf("%s (pid %d) restarts the server; remove the server from its configuration and start it by hand", parent.Comm, parent.PID))
	}
	mainPIDs := []int{pid}
	// A script that waits for the server ends with it. An agent does not.
	if stat.PPID != os.Getpid() {
		mainPIDs = append(mainPIDs, stat.PPID)
	}
	return append(problems, findSystemdUnit(mainPIDs, string(cgroups), func(unit string) ([]byte, error) {
		command := exec.CommandContext(ctx, "systemctl", "show", "--property=MainPID,Restart,UnitFileState,WantedBy,RequiredBy", "--", unit)
		if match := userManagerPattern.FindSubmatch(cgroups); match != nil {
			// An agent that is a system service has no XDG_RUNTIME_DIR of its own.
			command.Args, command.Env = slices.Insert(command.Args, 1, "--user"), append(os.Environ(), "XDG_RUNTIME_DIR=/run/user/"+string(match[1]))
		}
		return command.Output()
	})...)
}

// findSystemdUnit checks the unit in cgroups if it has no main process, or one of mainPIDs.
func findSystemdUnit(mainPIDs []int, cgroups string, showUnit func(unit string) ([]byte, error)) (problems []string) {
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
	mainPID, _ := strconv.Atoi(properties["MainPID"])
	if mainPID != 0 && !slices.Contains(mainPIDs, mainPID) {
		return nil
	}
	systemctl := "systemctl"
	if userManagerPattern.MatchString(cgroups) {
		systemctl += " --user"
	}
	if restart := properties["Restart"]; restart != "no" {
		problems = append(problems, fmt.Sprintf("the systemd unit %[1]s has Restart=%[2]s; "+
			"run `%[3]s edit %[1]s` and set Restart=no under [Service], which restarts nothing", unit, restart, systemctl))
	}
	// A unit that is static, generated or enabled at runtime is started by the units that depend on it.
	if dependents := strings.TrimSpace(properties["WantedBy"] + " " + properties["RequiredBy"]); properties["UnitFileState"] == "enabled" {
		problems = append(problems, fmt.Sprintf("the systemd unit %[1]s starts the server at boot; run `%[2]s disable %[1]s`, without --now", unit, systemctl))
	} else if dependents != "" {
		problems = append(problems, fmt.Sprintf("the systemd unit %[1]s starts the server at boot, as a dependency of %[2]s; "+
			"remove that dependency or disable the unit, and run `%[3]s daemon-reload`", unit, dependents, systemctl))
	}
	return problems
}
