package e2e

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/test/labtest"
)

func runLabCommand(t *testing.T, l *labtest.Lab, arguments ...string) labtest.Result {
	t.Helper()
	return l.MustRunCommand(t, slices.Concat([]string{"lab", arguments[0], "--directory", l.GetDirectory()}, arguments[1:])...)
}

// waitForLinkState waits until the control nodes report whether they reach the other site.
func waitForLinkState(t *testing.T, l *labtest.Lab, expectedUp bool) {
	t.Helper()
	labtest.WaitUntil(t, func() error {
		if actual := decodeDocument(t, l.MustRunCommand(t, "status", "--json"))["link_up"]; actual != expectedUp {
			return fmt.Errorf("link_up is %v, expected %t", actual, expectedUp)
		}
		return nil
	})
}

// listProcessTree returns the running processes among pids and their children.
func listProcessTree(t *testing.T, pids ...int) (tree []procfs.ProcStat) {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.State != "Z" && (slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID)) {
			tree = append(tree, stat)
		}
	}
	return tree
}

func listLabProcesses(t *testing.T, l *labtest.Lab) []procfs.ProcStat {
	status := l.MustGetStatus(t)
	var pids []int
	for _, process := range slices.Concat(status.Processes, status.SupportProcesses) {
		if process.PID != 0 {
			pids = append(pids, process.PID)
		}
	}
	return listProcessTree(t, pids...)
}

func requireExited(t *testing.T, processes []procfs.ProcStat) {
	t.Helper()
	for _, before := range processes {
		if process, err := procfs.NewProc(before.PID); err == nil {
			stat, err := process.Stat()
			require.True(t, err != nil || stat.Starttime != before.Starttime || stat.State == "Z", "%s with pid %d is still running", before.Comm, before.PID)
		}
	}
}

// requireNoDirectConnections checks the peer of every TCP socket of every node.
func requireNoDirectConnections(t *testing.T, l *labtest.Lab) {
	status := l.MustGetStatus(t)
	hostSites, socketOwners := map[string]domain.Site{}, map[uint64]lab.Process{}
	processesByPID := map[int]lab.Process{}
	for _, process := range status.Processes {
		host, _, err := net.SplitHostPort(process.Address)
		require.NoError(t, err)
		hostSites[host], processesByPID[process.PID] = process.Site, process
	}
	tree := listProcessTree(t, slices.Collect(maps.Keys(processesByPID))...)
	l.GetAccount().RunWithFileAccess(func() {
		for _, stat := range tree {
			owner, isListed := processesByPID[stat.PID]
			if !isListed {
				owner = processesByPID[stat.PPID]
			}
			descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", stat.PID))
			for _, descriptor := range descriptors {
				target, _ := os.Readlink(descriptor)
				if inode, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(target, "socket:["), "]"), 10, 64); err == nil {
					socketOwners[inode] = owner
				}
			}
		}
	})
	filesystem, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	sockets, err := filesystem.NetTCP()
	require.NoError(t, err)
	checkedCount := 0
	for _, socket := range sockets {
		owner, isOwned := socketOwners[socket.Inode]
		if peerSite, isNode := hostSites[socket.RemAddr.String()]; isOwned && isNode {
			require.Equal(t, owner.Site, peerSite, "%s is connected to %s:%d", owner.Name, socket.RemAddr, socket.RemPort)
			checkedCount++
		}
	}
	require.Positive(t, checkedCount)
}

func TestTwoLabsRunSideBySideAndDownLeavesNothing(t *testing.T) {
	t.Parallel()
	first := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal})
	// The second lab's parent is private, and its path is too long for a Unix socket and needs quoting.
	directory := filepath.Join(t.TempDir(), strings.Repeat("long-", 24), "operator's lab")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	labtest.TakeDownAtCleanup(t, directory)
	upArguments := []string{"lab", "up", "--directory", directory, "--size", "minimal"}
	labtest.RunCommand(t, upArguments...).RequireExitCode(t, exitDone)
	second := labtest.OpenLab(t, directory)
	for _, l := range []*labtest.Lab{first, second} {
		executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), createTableSQL)
	}
	linkPID := second.GetProcess(t, "link").PID
	labtest.RunCommand(t, upArguments...).RequireExitCode(t, exitDone)
	require.Equal(t, linkPID, second.GetProcess(t, "link").PID, "a repeated up restarts nothing")

	processes := listLabProcesses(t, second)
	for _, arguments := range [][]string{
		{"pause", "north-proxy-2"}, {"pause", "ridge-agent-2"}, {"pause", "ridge-orders-db-3"}, {"pause", "ridge-catalog-cache-3"}, {"kill", "north-agent-1"},
	} {
		runLabCommand(t, second, arguments...)
	}
	for range 2 {
		runLabCommand(t, second, "down")
		requireExited(t, processes)
		require.Empty(t, listLabProcesses(t, second))
	}
	inv, err := inventory.Load(second.GetInventoryPath())
	require.NoError(t, err)
	require.NoDirExists(t, filepath.Dir(inv.Agents[0].SocketDirectory))

	first.RequireHealthy(t)
	executeSQL(t, labtest.ConnectPostgres(t, first.GetURL(database, lab.Ridge)), insertSQL, 1)
}

func TestFailedUpNamesTheProcessAndEndsTheOthers(t *testing.T) {
	t.Parallel()
	labtest.AcquireSlot(t)
	directory := labtest.CreateDirectory(t)
	wrapper := filepath.Join(t.TempDir(), "siteshift")
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *ridge-proxy-2) echo injected failure; exit 7;; esac\nexec %q \"$@\"\n", labtest.GetExecutable(t))
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o755))
	_, err := lab.Up(t.Context(), lab.Options{Directory: directory, Size: lab.SizeMinimal, Executable: wrapper})
	for _, expected := range []string{"ridge-proxy-2 ended with exit status 7", "logs/ridge-proxy-2.log", "injected failure"} {
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, listLabProcesses(t, labtest.OpenLab(t, directory)))
}

func TestLabCommandsControlProcessesDisksAndTheLink(t *testing.T) {
	t.Parallel()
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, HasBackupPath: true})

	t.Run("status works while all control nodes are dead", func(t *testing.T) {
		controls := slices.DeleteFunc(l.MustGetStatus(t).Processes, func(process lab.Process) bool { return process.Role != lab.RoleControl })
		for _, control := range controls {
			runLabCommand(t, l, "kill", control.Name)
		}
		var status lab.Status
		runLabCommand(t, l, "status", "--json").DecodeJSON(t, &status)
		for _, process := range status.Processes {
			require.Equal(t, process.Role == lab.RoleControl, process.PID == 0, process.Name)
		}
		_, hasPrimary := status.FindPrimary(database)
		require.True(t, hasPrimary)
		for _, control := range controls {
			runLabCommand(t, l, "start", control.Name)
			require.NotContains(t, []int{0, control.PID}, l.GetProcess(t, control.Name).PID)
		}
		labtest.WaitUntil(t, func() error { return l.BuildCommand(t.Context(), "status").Run() })
	})

	t.Run("pause stops every process of a PostgreSQL", func(t *testing.T) {
		const name = "ridge-orders-db-3"
		runLabCommand(t, l, "pause", name)
		tree := listProcessTree(t, l.GetProcess(t, name).PID)
		require.Greater(t, len(tree), 1)
		for _, stat := range tree {
			require.Equal(t, "T", stat.State)
		}
		runLabCommand(t, l, "resume", name)
		require.False(t, l.GetProcess(t, name).Paused)
		l.RequireHealthy(t)
	})

	for _, name := range []string{"ridge-payments-db-2", "ridge-catalog-cache-2", "ridge-proxy-2"} {
		t.Run("start brings back "+name, func(t *testing.T) {
			for _, command := range []string{"kill", "stop", "wipe"} {
				before := l.GetProcess(t, name)
				markerPath := filepath.Join(before.DataDirectory, "marker")
				require.NoError(t, os.WriteFile(markerPath, nil, 0o644))
				runLabCommand(t, l, command, name)
				if command == "wipe" {
					require.NoFileExists(t, markerPath)
				}
				runLabCommand(t, l, "start", name)
				l.RequireHealthy(t)
				require.NotContains(t, []int{0, before.PID}, l.GetProcess(t, name).PID, command)
			}
		})
	}

	t.Run("restore-disk brings back the saved files only", func(t *testing.T) {
		const name = "north-proxy-2"
		directory := l.GetProcess(t, name).DataDirectory
		require.NoError(t, os.WriteFile(filepath.Join(directory, "older"), nil, 0o644))
		runLabCommand(t, l, "save-disk", name)
		require.False(t, l.GetProcess(t, name).Paused)
		require.NoError(t, os.Rename(filepath.Join(directory, "older"), filepath.Join(directory, "newer")))
		runLabCommand(t, l, "restore-disk", name)
		require.Zero(t, l.GetProcess(t, name).PID)
		require.FileExists(t, filepath.Join(directory, "older"))
		require.NoFileExists(t, filepath.Join(directory, "newer"))
	})

	t.Run("a write reaches the other site only after heal, which keeps the settings", func(t *testing.T) {
		connection := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
		executeSQL(t, connection, createTableSQL)
		standby := labtest.ConnectPostgres(t, l.GetProcess(t, "ridge-orders-db-1").DirectURL)
		checkReplicated := func() error { return standby.QueryRow(t.Context(), "SELECT FROM entries").Scan() }
		runLabCommand(t, l, "link", "set", "--rtt", "12ms", "--bandwidth", "100Mbit")
		runLabCommand(t, l, "link", "cut")
		executeSQL(t, connection, insertSQL, 1)
		waitForLinkState(t, l, false)
		require.Error(t, checkReplicated())
		var state linkemulator.State
		runLabCommand(t, l, "link", "heal", "--json").DecodeJSON(t, &state)
		require.Equal(t, []any{12.0, 100 * domain.Mbit, 0}, []any{state.RTTMilliseconds, state.Bandwidth, len(state.Cuts)})
		labtest.WaitUntil(t, checkReplicated)
	})
}
