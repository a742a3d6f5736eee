package attached

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/labtest"
)

const (
	stagingDirectory = "base/pgsql_tmp_siteshift"
	countCartsSQL    = "SELECT count(*)::text FROM carts"
)

// runningHandoff is a handoff command in the background.
type runningHandoff struct {
	*fixture
	source    lab.Process
	logOffset int64
	results   chan labtest.Result
}

func (f *fixture) forSubtest(t testing.TB) *fixture { return &fixture{TB: t, lab: f.lab, url: f.url} }

func (f *fixture) getFollowerSite() domain.Site {
	if f.lab.WaitForPrimary(f, database).Site == lab.North {
		return lab.Ridge
	}
	return lab.North
}

func (f *fixture) startHandoff(site domain.Site) *runningHandoff {
	// The control nodes may still be reconnecting after a cut of the link.
	labtest.WaitUntil(f, func() error {
		if run := f.lab.RunCommand(f, "resource", "handoff", database, "--to", string(site), "--dry-run"); run.ExitCode != 0 {
			return fmt.Errorf("the dry run has exit code %d, expected 0: %s", run.ExitCode, run.Stderr)
		}
		return nil
	})
	h := &runningHandoff{fixture: f, source: f.lab.WaitForPrimary(f, database), results: make(chan labtest.Result, 1)}
	info, err := os.Stat(h.source.Log)
	require.NoError(f, err)
	h.logOffset = info.Size()
	go func() { h.results <- f.lab.RunCommand(f, "resource", "handoff", database, "--to", string(site)) }()
	return h
}

func (h *runningHandoff) hasEnteredPhase(pattern string) bool {
	log, err := os.ReadFile(h.source.Log)
	require.NoError(h, err)
	return regexp.MustCompile("resource=" + database + " phase=" + pattern).Match(log[h.logOffset:])
}

// waitForPhase also returns if the command has ended.
func (h *runningHandoff) waitForPhase(pattern string) {
	ctx, cancel := context.WithTimeout(h.Context(), 2*time.Minute)
	defer cancel()
	require.NoError(h, clock.WaitUntil(ctx, time.Millisecond, func() error {
		if len(h.results) == 0 && !h.hasEnteredPhase(pattern) {
			return fmt.Errorf("agent %s has not entered phase %s", h.source.Agent, pattern)
		}
		return nil
	}))
}

func (h *runningHandoff) waitForResult() labtest.Result {
	result := <-h.results
	h.Log(result.Stdout, result.Stderr)
	h.lab.RequireHealthy(h)
	return result
}

func (f *fixture) setRoundTripTime(duration time.Duration) {
	_, err := f.lab.ChangeLink(f.Context(), linkemulator.Change{RTT: &duration})
	require.NoError(f, err)
}

// denyWrites lasts until the end of the subtest.
func (f *fixture) denyWrites(directory string) {
	require.NoError(f, os.Chmod(directory, 0o500))
	f.Cleanup(func() { require.NoError(f, os.Chmod(directory, 0o700)) })
}

// listTargets returns the replica of site that a handoff promotes, and its standbys.
func (f *fixture) listTargets(site domain.Site) (primary lab.Process, standbys []lab.Process) {
	labtest.WaitUntil(f, func() error {
		agents, err := queryColumn[string](f.Context(), f.url, "SELECT application_name FROM pg_stat_replication")
		servers := f.listServers(site)
		index := slices.IndexFunc(servers, func(server lab.Process) bool { return slices.Contains(agents, server.Agent) })
		if index < 0 {
			return errors.Join(fmt.Errorf("the primary streams to %v, expected an agent of %s", agents, site), err)
		}
		primary = servers[index]
		standbys = slices.Delete(servers, index, index+1)
		return nil
	})
	return primary, standbys
}

// handOverWithFailedPromotion makes the directory of the installation script of target read-only. Its agent then fails to write
// the script after it has accepted the release, and kills the server.
func (f *fixture) handOverWithFailedPromotion(target lab.Process, expectedExitCode int) (output string) {
	directory := filepath.Join(target.DataDirectory, "base/pgsql_tmp")
	require.NoError(f, errors.Join(os.MkdirAll(directory, 0o700), f.lab.GetAccount().GrantOwnership(directory)))
	f.denyWrites(directory)
	result := f.startHandoff(target.Site).waitForResult().RequireExitCode(f, expectedExitCode)
	require.NotEqual(f, target.Agent, f.lab.WaitForPrimary(f, database).Agent)
	return result.Stdout + result.Stderr
}

// checkRefusedRelease drops the release on the link, so that the target refuses it and the source's site holds an election.
// A cut that comes too late must keep the rows too, and is repeated.
func (f *fixture) checkRefusedRelease(rowCount int) {
	const roundTripTime, maxAttemptCount = 150 * time.Millisecond, 20
	defer f.setRoundTripTime(time.Duration(f.lab.MustGetStatus(f).Link.RTTMilliseconds * float64(time.Millisecond)))
	f.setRoundTripTime(roundTripTime)
	for range maxAttemptCount {
		handoff := f.startHandoff(f.getFollowerSite())
		handoff.waitForPhase("release")
		require.NoError(f, f.lab.CutLink(f.Context(), linkemulator.Selector{From: handoff.source.Site}))
		handoff.waitForPhase("(reopen|promote)")
		isRefused := handoff.hasEnteredPhase("verdict") && handoff.hasEnteredPhase("reopen")
		require.NoError(f, f.lab.HealLink(f.Context()))
		result := handoff.waitForResult()
		f.waitForRows(f.url, countCartsSQL, strconv.Itoa(rowCount))
		require.NotContains(f, result.Stdout+result.Stderr, "has emptied")
		if isRefused {
			return
		}
	}
	f.Fatalf("the target has refused no release in %d handoffs", maxAttemptCount)
}

func (f *fixture) checkFailedPromotion(rowCount int) {
	target, _ := f.listTargets(f.getFollowerSite())
	require.NotContains(f, f.handOverWithFailedPromotion(target, 0), "has emptied")
	f.waitForRows(f.url, countCartsSQL, strconv.Itoa(rowCount))
}

// checkLaterFailover follows a handoff, whose pages the standbys still have.
func (f *fixture) checkLaterFailover() {
	f.executeSQL(f.url, "DELETE FROM carts WHERE id = 1")
	f.killPrimary()
	f.lab.RequireHealthy(f)
	f.waitForRows(f.url, countCartsSQL, "0")
}

// checkReportedLoss keeps the target's standbys from staging a copy. It ends with ridge as the owner.
func (f *fixture) checkReportedLoss() {
	if f.getFollowerSite() == lab.North {
		f.handOver(lab.North)
		f.lab.RequireHealthy(f)
	}
	f.executeSQL(f.url, "INSERT INTO carts DEFAULT VALUES")
	target, standbys := f.listTargets(lab.Ridge)
	for _, standby := range standbys {
		directory := filepath.Join(standby.DataDirectory, stagingDirectory)
		require.NoError(f, os.RemoveAll(directory))
		f.denyWrites(filepath.Dir(directory))
	}
	require.Regexp(f, `warning: .* the unlogged relations \(2\): .*shop\.public\.carts\b`, f.handOverWithFailedPromotion(target, 5))
	f.waitForRows(f.url, countCartsSQL, "0")
}
