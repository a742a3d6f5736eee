package fault_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

// fault is resolved in advance, so that its injection takes little time. In the embedded description,
// ExemptsStall together with KeepsCaches means that it is exempt only around a release.
type fault struct {
	history.Fault
	inject, heal func(context.Context) error
	processes    []lab.Process
}

func (f fault) affectsProcess(name string) bool {
	return slices.ContainsFunc(f.processes, func(p lab.Process) bool { return p.Name == name })
}

// recordFault records a fault that lasts until the next recovery.
func (e *experiment) recordFault(f history.Fault) (markHealed func()) {
	markHealed, endFault := e.recorder.BeginFault(f)
	e.faultEndCallbacks = append(e.faultEndCallbacks, endFault)
	return markHealed
}

func (e *experiment) injectFault(f fault) {
	e.t.Helper()
	markHealed := e.recordFault(f.Fault)
	e.undoActions = append(e.undoActions, func() {
		markHealed()
		require.NoError(e.t, f.heal(e.t.Context()), "heal %s", f.Description)
		e.logEvent("healed: %s", f.Description)
	})
	require.NoError(e.t, f.inject(e.t.Context()), f.Description)
	e.logEvent("injected: %s", f.Description)
}

// healFaults heals the active faults, the latest first.
func (e *experiment) healFaults() {
	for len(e.undoActions) > 0 {
		e.healLatestFault()
	}
}

func (e *experiment) healLatestFault() {
	heal := e.undoActions[len(e.undoActions)-1]
	e.undoActions = e.undoActions[:len(e.undoActions)-1]
	heal()
}

// action is what a fault does to each of its processes.
type action string

const (
	actionKill  action = "kill"
	actionPause action = "pause"
	// actionStop is a graceful shutdown.
	actionStop action = "stop"
	actionWipe action = "wipe"
	// actionRestoreDisk puts back the data directory that saveDisks copied.
	actionRestoreDisk action = "restore_old_disk"
	// actionFillDisk makes every file write of a process and its descendants fail.
	actionFillDisk action = "fill_disk"
)

// suspendProcesses fixes the moment of a fault with a direct signal. The lab's operations first scan all processes.
func (e *experiment) suspendProcesses(processes []lab.Process) {
	for _, process := range processes {
		if !e.isCurrentProcess(process) {
			continue
		}
		_ = unix.Kill(process.PID, unix.SIGSTOP)
		if isServer(process) {
			// A stopped server reaps no child, so none of these pids can be reused.
			for _, pid := range listChildren(process.PID) {
				_ = unix.Kill(pid, unix.SIGSTOP)
			}
		}
	}
}

// buildProcessFault returns the fault that applies a to processes, in order. Healing it starts those
// that the lab is responsible for; an agent restarts its servers.
func (e *experiment) buildProcessFault(a action, processes ...lab.Process) fault {
	var names []string
	f := fault{Fault: history.Fault{KeepsCaches: true}, processes: processes}
	for _, process := range processes {
		names = append(names, process.Name)
		f.KeepsCaches = f.KeepsCaches && process.Role != lab.RoleAgent && process.Role != lab.RoleRedis
		if process.Role == lab.RoleProxy {
			f.ExemptsRouting, f.ProxyHosts = true, append(f.ProxyHosts, getHost(process))
		}
	}
	f.Description = fmt.Sprintf("%s %s", a, strings.Join(names, ", "))
	apply := map[action]func(context.Context, string) error{
		actionKill: e.KillProcess, actionPause: e.PauseProcess, actionStop: e.StopProcess, actionWipe: e.WipeProcess, actionRestoreDisk: e.RestoreDisk,
	}[a]
	f.inject = func(ctx context.Context) (err error) {
		if a != actionFillDisk && a != actionStop {
			e.suspendProcesses(processes)
		}
		for _, process := range processes {
			if process.Role == lab.RoleAgent && a != actionPause && a != actionFillDisk {
				e.watchFenceLog(process)
			}
			if a == actionFillDisk {
				err = errors.Join(err, e.limitFileSize(ctx, process.PID, "0"))
			} else if applyError := apply(ctx, process.Name); a != actionPause || !isServer(process) {
				// A handoff may have stopped a server since it was resolved.
				err = errors.Join(err, applyError)
			}
		}
		for _, process := range processes {
			e.allowCrashes(a, process)
		}
		return err
	}
	f.heal = func(ctx context.Context) (err error) {
		for _, process := range slices.Backward(processes) {
			if a == actionFillDisk {
				// The second pass covers a child that was forked during the first.
				err = errors.Join(err, e.limitFileSize(ctx, process.PID, "unlimited"), e.limitFileSize(ctx, process.PID, "unlimited"))
				if process.Role == lab.RoleControl {
					// A node whose write has failed may not have exited yet, and StartProcess would take it for running.
					err = errors.Join(err, e.WaitForStoreReadOrExit(ctx, process.Name))
				}
			}
			err = errors.Join(err, e.ResumeProcess(ctx, process.Name))
			if !isServer(process) && a != actionPause {
				err = errors.Join(err, e.StartProcess(ctx, process.Name))
			}
		}
		return err
	}
	return f
}

func isServer(process lab.Process) bool { return process.Resource != "" }

// isCurrentProcess guards against a server's pid that has been reused since the status was read.
func (c *cluster) isCurrentProcess(process lab.Process) bool {
	if process.PID == 0 || !isServer(process) {
		return process.PID != 0
	}
	var directory string
	c.account.RunWithFileAccess(func() { directory, _ = os.Readlink(fmt.Sprintf("/proc/%d/cwd", process.PID)) })
	return directory == process.DataDirectory
}

// limitFileSize sets the soft RLIMIT_FSIZE of a process, and then that of its descendants. It runs
// prlimit(1) as the lab's account, which owns them. Any of them may exit meanwhile.
func (c *cluster) limitFileSize(ctx context.Context, pid int, limit string) error {
	const script = `limit=$1; shift; for pid; do prlimit --pid "$pid" --fsize="$limit": || test ! -e "/proc/$pid/fd" || exit; done`
	setLimit := func(pids ...int) error {
		command := exec.CommandContext(ctx, "/bin/sh", "-c", script, "sh", limit)
		for _, each := range pids {
			command.Args = append(command.Args, strconv.Itoa(each))
		}
		c.account.PrepareCommand(command)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("prlimit: %w: %s", err, output)
		}
		return nil
	}
	if pid == 0 {
		return errors.New("the process is not running")
	}
	if err := setLimit(pid); err != nil {
		return err
	}
	return setLimit(listDescendants(pid)...)
}

func listDescendants(pid int) []int {
	descendants := listChildren(pid)
	for index := 0; index < len(descendants); index++ {
		descendants = append(descendants, listChildren(descendants[index])...)
	}
	return descendants
}

func listChildren(pid int) (children []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(content)) {
			if child, err := strconv.Atoi(field); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}

func (e *experiment) saveDisks(processes ...lab.Process) {
	for _, process := range processes {
		// The copy fails if the agent removes an old WAL segment meanwhile.
		labtest.WaitUntil(e.t, func() error { return e.SaveDisk(e.t.Context(), process.Name) })
	}
}

// buildCutFault drops what site sends, or all traffic between the sites if site is empty.
func (e *experiment) buildCutFault(site domain.Site) fault {
	return fault{
		Fault:  history.Fault{Description: strings.TrimSuffix("cut the link from "+string(site), " from "), KeepsCaches: true, ExemptsStall: site == "", CutsLink: true},
		inject: func(ctx context.Context) error { return e.CutLink(ctx, linkemulator.Selector{From: site}) },
		heal:   e.HealLink,
	}
}

func (e *experiment) buildSlowLinkFault(rtt time.Duration, bandwidth domain.Bandwidth) fault {
	changeLink := func(rtt time.Duration, bandwidth domain.Bandwidth) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := e.ChangeLink(ctx, linkemulator.Change{RTT: &rtt, Bandwidth: bandwidth})
			return err
		}
	}
	return fault{
		Fault:  history.Fault{Description: fmt.Sprintf("set the link to %s and %d bit/s", rtt, bandwidth), KeepsCaches: true},
		inject: changeLink(rtt, bandwidth), heal: changeLink(lab.DefaultRTT, lab.DefaultBandwidth),
	}
}

// buildStoreLossFault applies a to all control nodes of sites.
func (e *experiment) buildStoreLossFault(a action, sites ...domain.Site) fault {
	f := e.buildProcessFault(a, e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleControl && slices.Contains(sites, p.Site) })...)
	f.ExemptsStall, f.ExemptsRouting, f.StoreSites = true, true, sites
	return f
}

// buildMajorityLossFault is buildProcessFault for processes that include two replicas of one site.
func (e *experiment) buildMajorityLossFault(a action, processes ...lab.Process) fault {
	f := e.buildProcessFault(a, processes...)
	f.ExemptsStall, f.KeepsCaches = true, false
	return f
}

// listHostProcesses returns the agent of each server, followed by all servers of that agent.
func (e *experiment) listHostProcesses(servers ...lab.Process) (processes []lab.Process) {
	for _, server := range servers {
		processes = append(processes, e.GetProcess(e.t, server.Agent))
		processes = append(processes, e.selectProcesses(func(p lab.Process) bool { return p.Agent == server.Agent })...)
	}
	return processes
}

// listReplicas returns the three servers of resource at site. The first is the primary, or at the
// follower site the one that takes the stream from the owner.
func (e *experiment) listReplicas(resource string, site domain.Site) []lab.Process {
	replicas := e.selectProcesses(func(p lab.Process) bool { return p.Resource == resource && p.Site == site })
	leaderIndex := slices.IndexFunc(replicas, func(p lab.Process) bool { return p.Primary })
	if leaderIndex < 0 {
		leaderIndex = e.findLatestLogger(replicas, fmt.Sprintf("resource=%s mode=follow epoch=0 upstream=%s", resource, getOtherSite(site)),
			"resource="+resource+" mode=lead")
	}
	replicas[0], replicas[leaderIndex] = replicas[leaderIndex], replicas[0]
	return replicas
}

func (e *experiment) findControlLeader(site domain.Site) lab.Process {
	controls := e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleControl && p.Site == site })
	return controls[e.findLatestLogger(controls, "leading the site")]
}

// findLatestLogger returns the index of the process that has logged one of texts most recently.
func (e *experiment) findLatestLogger(processes []lab.Process, texts ...string) (latestIndex int) {
	var latest time.Time
	for index, process := range processes {
		for _, text := range texts {
			if times := e.listLogTimes(process, text); len(times) > 0 && times[len(times)-1].After(latest) {
				latestIndex, latest = index, times[len(times)-1]
			}
		}
	}
	require.NotZero(e.t, latest, "no log holds any of %q", texts)
	return latestIndex
}
