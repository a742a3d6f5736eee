package handoffbench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// divideCores gives each site a third of the allowed cores, and at most maxSiteCoreCount, unless a flag names any.
func (o *options) divideCores() error {
	const maxSiteCoreCount, maxCoreCount = 4, 1024
	if o.northCores+o.ridgeCores+o.clientCores != "" {
		return nil
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var cores []string
	for core := range maxCoreCount {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if count := min(len(cores)/3, maxSiteCoreCount); count > 0 {
		o.northCores, o.ridgeCores = strings.Join(cores[:count], ","), strings.Join(cores[count:2*count], ",")
		o.clientCores = strings.Join(cores[2*count:], ",")
	}
	return nil
}

// pinProcesses moves this process to the clients' cores. It returns a script in directory that runs executable,
// and each agent on its own cores.
func pinProcesses(ctx context.Context, o options, executable, directory string) (script string, err error) {
	if o.clientCores != "" {
		if output, err := exec.CommandContext(ctx, "taskset", "-acp", o.clientCores, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
			return "", fmt.Errorf("-client-cores is %q: %w: %s", o.clientCores, err, output)
		}
	}
	if o.northCores+o.ridgeCores == "" {
		return executable, nil
	}
	quote := func(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
	var cases string
	for siteIndex, list := range []string{o.northCores, o.ridgeCores} {
		agentCores := strings.Split(list, "/")
		for index := 0; index < replicaCount && list != ""; index++ {
			cases += fmt.Sprintf("'serve agent '*' %s-agent-%d') exec taskset -c %s %s \"$@\" ;;\n",
				sites[siteIndex], index+1, quote(agentCores[index%len(agentCores)]), quote(executable))
		}
	}
	script = filepath.Join(directory, "pinned-siteshift")
	return script, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\ncase \"$*\" in\n%sesac\nexec %s \"$@\"\n", cases, quote(executable)), 0o755)
}
