package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/labtest"
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

func TestTinyEstateMigratesWithoutViolation(t *testing.T) {
	executable := labtest.GetExecutable(t)
	labtest.AcquireSlot(t)
	root := labtest.CreateDirectory(t)
	t.Cleanup(func() { killServers(t, root) })
	require.NoError(t, os.Chmod(root, 0o755))
	directory, outputDirectory := filepath.Join(root, "estate"), filepath.Join(root, "logs")
	addresses := writeTinySpecification(t, root)
	require.NoError(t, prepareDirectory(filepath.Join(root, specificationFile), directory))
	var report bytes.Buffer
	runCommand := func(ctx context.Context, arguments ...string) error {
		command := newRootCommand()
		command.SetOut(&report)
		command.SetArgs(append(arguments, "--directory", directory, "--output", outputDirectory))
		return command.ExecuteContext(ctx)
	}

	ctx, stopHosts := context.WithTimeout(t.Context(), 8*time.Minute)
	hosts, ctx := errgroup.WithContext(ctx)
	defer func() {
		stopHosts()
		require.NoError(t, hosts.Wait())
	}()
	for _, address := range addresses {
		hosts.Go(func() error { return runCommand(ctx, "host", "--host", address, "--siteshift", executable) })
	}
	loadCtx, stopLoad := context.WithCancel(ctx)
	var generators errgroup.Group
	for _, index := range []string{"0", "1"} {
		generators.Go(func() error { return runCommand(loadCtx, "load", "--count", "2", "--index", index, "--ramp", "0") })
	}
	migrationError := runCommand(ctx, "migrate", "--siteshift", executable, "--trace-duration", "4s", "--state-duration", "500ms", "--skip-analysis",
		"--recorder-rate", fmt.Sprint(scaleToCores(defaultRecorderRate)))
	stopLoad()
	require.NoError(t, generators.Wait())
	require.NoError(t, migrationError)
	require.NoError(t, runCommand(ctx, "check"))
	reportError := runCommand(ctx, "report", "--state-duration", "500ms")
	t.Log(report.String())

	d, err := openDeployment(directory)
	require.NoError(t, err)
	r, err := readResults(d, outputDirectory)
	require.NoError(t, err)
	if reportError != nil && runtime.NumCPU() <= saturatedCoreCount && hasOnlyStallViolations(reportError, r) {
		knownbug.Expect(t, "C12", true, reportError.Error())
	} else {
		require.NoError(t, reportError)
	}
	require.Zero(t, r.verdict.ErrorCount)
	require.Greater(t, r.verdict.AcknowledgedWriteCount, 100)
	require.Equal(t, api.CommandMoveControl, r.commands[len(r.commands)-1].record.Command.Kind)
	require.Regexp(t, `database proxy, without a fault: median [1-9]\d* ms.* of [4-9]\n`, report.String())
	require.Regexp(t, `from hold to the end +[1-9]\d* +\d+ +\d+ +\d+ `, report.String())
	require.Regexp(t, `Rollback at .* of 2 `, report.String())
}

// saturatedCoreCount is the number of cores that the estate saturates, so that writes can stall for over 5 s (C12).
const saturatedCoreCount = 2

// hasOnlyStallViolations reports whether every cause of reportError is a write stall.
func hasOnlyStallViolations(reportError error, r *results) bool {
	otherCounts := history.Check(r.histories...).ViolationCounts
	delete(otherCounts, history.RuleStall)
	delete(otherCounts, history.RuleSessionStall)
	pattern := regexp.MustCompile(`^(the checker found \d+ violations: \d+ stall_exceeded)?\n?(the recorders' history violates a promise)?$`)
	return len(otherCounts) == 0 && pattern.MatchString(reportError.Error())
}

// writeTinySpecification describes three hosts a site on loopback addresses, and returns those.
func writeTinySpecification(t *testing.T, root string) (addresses []string) {
	loopback, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	postgres, err := toolchain.FindPostgres()
	require.NoError(t, err)
	redis, err := toolchain.FindRedis()
	require.NoError(t, err)
	content := fmt.Sprintf("service_count: 12\ndatabase_count: 2\ncache_count: 1\nrequest_rate: %g\ncheckout_share: 0.1\ndatabase_size: 100kB\nmax_batch_size: 12\n"+
		"write_probe_interval: %s\ndata_directory: %s/disks\npostgres_bin_directory: %s\nredis_server_path: %s\nhosts:\n",
		scaleToCores(40), min(maxWriteProbeInterval, time.Duration(float64(time.Second)/scaleToCores(50))), root, postgres, redis)
	for _, site := range sites {
		for _, roles := range []string{"control, agent, services", "control, agent, services", "control, agent"} {
			addresses = append(addresses, fmt.Sprintf("%s.%d", loopback, 2+len(addresses)))
			content += fmt.Sprintf("  - {address: %s, site: %s, roles: [%s]}\n", addresses[len(addresses)-1], site, roles)
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(root, specificationFile), []byte(content), 0o600))
	return addresses
}

// scaleToCores lowers rate on a host that it would saturate before anything moves.
func scaleToCores(rate float64) float64 {
	const fullRateCoreCount = 8
	return rate * min(1, float64(runtime.NumCPU())/fullRateCoreCount)
}

// killServers ends the processes that work below root, since a stopped agent leaves its servers running.
func killServers(t *testing.T, root string) {
	root, err := filepath.EvalSymlinks(root)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		processes, err := procfs.AllProcs()
		hasServer := false
		for _, process := range processes {
			if directory, _ := process.Cwd(); strings.HasPrefix(directory, root+"/") {
				hasServer = true
				signal := syscall.SIGKILL
				if name, _ := process.Comm(); name == "postgres" {
					signal = syscall.SIGQUIT // It frees the shared memory.
				}
				_ = syscall.Kill(process.PID, signal) // It may have exited.
			}
		}
		return err == nil && !hasServer
	}, time.Minute, 100*time.Millisecond)
}
