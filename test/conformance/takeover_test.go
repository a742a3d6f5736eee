package conformance

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/labtest"
)

// ledgerName is a PostgreSQL that waits for both sites in every case.
const ledgerName = "payments-db"

// unloggedName is a PostgreSQL that has an unlogged table, unless it waits for both sites.
const unloggedName = "orders-db"

var isLong = flag.Bool("long", false, "run the cases of `make fault-test` too")

// writeHistory records when each write of one resource was confirmed.
type writeHistory struct {
	subject
	mutex       sync.Mutex
	confirmedAt map[int]time.Time
	// lastSentAt holds, for each proxy's site, when the last confirmed write was sent.
	lastSentAt map[domain.Site]time.Time
}

type takeoverLab struct {
	*labtest.Lab
	lostSite, survivor domain.Site
	histories          []*writeHistory
	lastMember         atomic.Int64
	// killedNames are the processes of the lost site.
	killedNames []string
}

// startTakeoverLab writes to every kind through the proxies of both sites, until the test ends. lostSite owns every resource.
func startTakeoverLab(t *testing.T, lostSite domain.Site, doAllWait bool) *takeoverLab {
	l := &takeoverLab{lostSite: lostSite, survivor: lab.Ridge}
	// Six more MySQL servers would double the duration of the case that is not long.
	hasMySQL := *isLong && labtest.CheckMySQL(t) == nil
	l.Lab = labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, HasMySQL: hasMySQL, EditInventory: func(inv *inventory.Inventory) {
		for index, resource := range inv.Resources {
			inv.Resources[index].Cache, inv.Resources[index].WaitsForBothSites = false, doAllWait || resource.Name == ledgerName
		}
	}})
	for _, s := range append(slices.Collect(maps.Values(subjects)), subject{resource: ledgerName, connect: connectPostgres}) {
		if s.resource == lab.MySQLDatabase && !hasMySQL {
			continue
		}
		l.histories = append(l.histories, &writeHistory{subject: s, confirmedAt: map[int]time.Time{}, lastSentAt: map[domain.Site]time.Time{}})
	}
	if !doAllWait {
		_, err := labtest.ConnectPostgres(t, l.GetURL(unloggedName, lab.North)).Exec(t.Context(), "CREATE UNLOGGED TABLE sessions (id int)")
		require.NoError(t, err)
	}
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for _, history := range l.histories {
		l.runRequest(t, history, l.GetURL(history.resource, lab.North), func(ctx context.Context, client setClient) error { return client.createSet(ctx) })
		for _, site := range []domain.Site{lab.North, lab.Ridge} {
			writers.Go(func() { l.writeMembers(t.Context(), history, site) })
		}
	}
	if lostSite == lab.Ridge {
		l.survivor = lab.North
		l.handOverAll(t, lab.Ridge)
	}
	l.waitForWrites(t, lab.North, lab.Ridge)
	labtest.WaitUntil(t, func() error {
		// The dry run also shows that a site which answers is not taken over.
		result := l.runSiteCommand(t, 3, "takeover", "--lost", string(lostSite), "--dry-run")
		require.Equal(t, api.CommandDeclined, result.Outcome)
		require.Contains(t, result.Reason, "is not lost")
		for _, resource := range result.Takeover.Resources {
			if expectsWait := doAllWait || resource.Name == ledgerName; resource.WaitedForBothSites != expectsWait || resource.CompleteUntil.IsZero() {
				return fmt.Errorf("the report is %+v, expected a time and a wait of %t", resource, expectsWait)
			}
		}
		return nil
	})
	return l
}

func (l *takeoverLab) runRequest(t *testing.T, history *writeHistory, url string, request func(context.Context, setClient) error) {
	labtest.WaitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		client, err := history.connect(ctx, url)
		if err != nil {
			return err
		}
		defer client.close()
		return request(ctx, client)
	})
}

// writeMembers sends each member once, so that a lost write cannot be hidden by its repetition.
func (l *takeoverLab) writeMembers(ctx context.Context, history *writeHistory, site domain.Site) {
	const writeInterval, reconnectDelay, timeout = 10 * time.Millisecond, 100 * time.Millisecond, 8 * time.Second
	for clock.Sleep(ctx, reconnectDelay) == nil {
		connectContext, cancel := context.WithTimeout(ctx, timeout)
		client, err := history.connect(connectContext, l.GetURL(history.resource, site))
		cancel()
		if err != nil {
			continue
		}
		for err == nil && clock.Sleep(ctx, writeInterval) == nil {
			member, sentAt := int(l.lastMember.Add(1)), time.Now()
			writeContext, cancel := context.WithTimeout(ctx, timeout)
			if err = client.addMember(writeContext, member); err == nil {
				history.mutex.Lock()
				history.confirmedAt[member], history.lastSentAt[site] = time.Now(), sentAt
				history.mutex.Unlock()
			}
			cancel()
		}
		client.close()
	}
}

func (h *writeHistory) waitForWrite(t *testing.T, site domain.Site, sentAfter time.Time) {
	labtest.WaitUntil(t, func() error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if !h.lastSentAt[site].After(sentAfter) {
			return fmt.Errorf("%s has confirmed no write through site %s", h.resource, site)
		}
		return nil
	})
}

func (l *takeoverLab) waitForWrites(t *testing.T, sites ...domain.Site) {
	startedAt := time.Now()
	for _, history := range l.histories {
		for _, site := range sites {
			history.waitForWrite(t, site, startedAt)
		}
	}
}

func (l *takeoverLab) handOverAll(t *testing.T, site domain.Site) {
	for _, history := range l.histories {
		labtest.WaitUntil(t, func() error {
			if result := l.RunCommand(t, "resource", "handoff", history.resource, "--to", string(site)); result.ExitCode != 0 {
				return errors.New(result.Stdout + result.Stderr)
			}
			return nil
		})
	}
	l.RequireHealthy(t)
}

func (l *takeoverLab) runSiteCommand(t *testing.T, expectedExitCode int, arguments ...string) (result api.CommandResult) {
	l.RunCommand(t, slices.Concat([]string{"site"}, arguments, []string{"--json"})...).RequireExitCode(t, expectedExitCode).DecodeJSON(t, &result)
	return result
}

// killLostSite kills the servers last, which their agents would start again.
func (l *takeoverLab) killLostSite(t *testing.T) {
	processes := slices.DeleteFunc(l.MustGetStatus(t).Processes, func(process lab.Process) bool { return process.Site != l.lostSite })
	for _, isServer := range []bool{false, true} {
		for _, process := range processes {
			if isServer == (process.Resource != "") && process.PID != 0 {
				if err := l.KillProcess(t.Context(), process.Name); !isServer {
					require.NoError(t, err)
					l.killedNames = append(l.killedNames, process.Name)
				}
			}
		}
	}
}

func (l *takeoverLab) startLostSite(t *testing.T) {
	require.NoError(t, l.HealLink(t.Context()))
	var starts sync.WaitGroup
	failures := make([]error, len(l.killedNames))
	for index, name := range l.killedNames {
		starts.Go(func() { failures[index] = l.StartProcess(t.Context(), name) })
	}
	starts.Wait()
	require.NoError(t, errors.Join(failures...))
}

func (l *takeoverLab) takeOver(t *testing.T) *api.TakeoverReport {
	const promisedDuration = 30 * time.Second
	startedAt := time.Now()
	result := l.runSiteCommand(t, 0, "takeover", "--lost", string(l.lostSite), "--yes")
	l.waitForWrites(t, l.survivor)
	t.Logf("everything served after %s: %+v", time.Since(startedAt), result.Takeover.Resources)
	require.Less(t, time.Since(startedAt), promisedDuration)
	return result.Takeover
}

// listMissingWrites returns the confirmation time of each write that the server at url lacks.
func (l *takeoverLab) listMissingWrites(t *testing.T, history *writeHistory, url string) map[int]time.Time {
	history.mutex.Lock()
	missing := maps.Clone(history.confirmedAt)
	history.mutex.Unlock()
	l.runRequest(t, history, url, func(ctx context.Context, client setClient) error {
		members, err := client.listMembers(ctx)
		for _, member := range members {
			delete(missing, member)
		}
		return err
	})
	return missing
}

// requireReportedLoss requires that only writes between the reported time and end are missing, and returns them by resource.
func (l *takeoverLab) requireReportedLoss(t *testing.T, report *api.TakeoverReport, end time.Time) map[string]map[int]time.Time {
	lost := map[string]map[int]time.Time{}
	for _, history := range l.histories {
		reported := report.Resources[slices.IndexFunc(report.Resources, func(resource api.ResourceTakeover) bool { return resource.Name == history.resource })]
		lost[history.resource] = l.listMissingWrites(t, history, l.GetURL(history.resource, l.survivor))
		t.Logf("%s lacks %d writes", history.resource, len(lost[history.resource]))
		if reported.WaitedForBothSites {
			require.Equal(t, api.LossNone, reported.Loss)
		}
		for member, confirmedAt := range lost[history.resource] {
			require.Equal(t, api.LossRecentWrites, reported.Loss, "%s has lost member %d", history.resource, member)
			require.WithinRange(t, confirmedAt, reported.CompleteUntil, end, "%s has lost member %d", history.resource, member)
		}
	}
	return lost
}

// reconcileAndRejoin finds each lost write at the lost site, lets that site rejoin, and hands everything back to it.
func (l *takeoverLab) reconcileAndRejoin(t *testing.T, lost map[string]map[int]time.Time) {
	l.waitForWrites(t, l.lostSite)
	var copies []api.DivergentCopy
	labtest.WaitUntil(t, func() error {
		// The command is declined until the site's control nodes and agents are back.
		var result api.CommandResult
		l.RunCommand(t, "site", "open", string(l.lostSite), "--json").DecodeJSON(t, &result)
		if copies = result.DivergentCopies; result.Outcome != api.CommandDone {
			return fmt.Errorf("the result is %+v", result)
		}
		return nil
	})
	l.RunCommand(t, "resource", "handoff", ledgerName, "--to", string(l.lostSite)).RequireExitCode(t, 3)
	for _, history := range l.histories {
		index := slices.IndexFunc(copies, func(divergent api.DivergentCopy) bool { return divergent.Resource == history.resource })
		if index < 0 {
			require.Empty(t, lost[history.resource])
			continue
		}
		processes := l.MustGetStatus(t).Processes
		url := processes[slices.IndexFunc(processes, func(process lab.Process) bool {
			return process.Resource == history.resource && process.Agent == copies[index].Agent
		})].DirectURL
		labtest.WaitUntil(t, func() error {
			for member := range l.listMissingWrites(t, history, url) {
				if _, isLost := lost[history.resource][member]; isLost {
					return fmt.Errorf("neither site has member %d of %s", member, history.resource)
				}
			}
			return nil
		})
		l.runRequest(t, history, url, func(ctx context.Context, client setClient) error {
			_, err := client.listMembers(ctx)
			require.Error(t, client.addMember(ctx, -1))
			return err
		})
	}
	l.runSiteCommand(t, 0, "rejoin", string(l.lostSite))
	l.RequireHealthy(t)
	for _, divergent := range copies {
		entries, err := os.ReadDir(divergent.SetAsidePath)
		require.NoError(t, err)
		require.NotEmpty(t, entries)
	}
	l.handOverAll(t, l.lostSite)
	l.waitForWrites(t, lab.North, lab.Ridge)
	for _, history := range l.histories {
		require.Equal(t, lost[history.resource], l.listMissingWrites(t, history, l.GetURL(history.resource, l.lostSite)), history.resource)
	}
}

// waitForUnreplicatedWrites follows a cut of the link.
func (l *takeoverLab) waitForUnreplicatedWrites(t *testing.T) {
	cutAt := time.Now()
	for _, history := range l.histories {
		if history.resource != ledgerName {
			history.waitForWrite(t, l.lostSite, cutAt)
		}
	}
}

// runTakeover cuts the link before the site dies, so that a resource which does not wait for both sites is sure to lose writes.
func runTakeover(t *testing.T, lostSite domain.Site, doAllWait bool) {
	l := startTakeoverLab(t, lostSite, doAllWait)
	require.NoError(t, l.CutLink(t.Context(), linkemulator.Selector{}))
	if !doAllWait {
		l.waitForUnreplicatedWrites(t)
	}
	// A detach would end the wait unknown to the survivor.
	l.RunCommand(t, "detach", ledgerName).RequireExitCode(t, 3)
	l.killLostSite(t)
	report := l.takeOver(t)
	lost := l.requireReportedLoss(t, report, time.Now())
	for resource, members := range lost {
		require.Equal(t, doAllWait || resource == ledgerName, len(members) == 0, resource)
	}
	for _, resource := range report.Resources {
		require.Equal(t, resource.Name == unloggedName && !doAllWait, resource.LosesUnloggedTables, resource.Name)
	}
	backupPath := l.createBackup(t, l.survivor)
	l.startLostSite(t)
	l.reconcileAndRejoin(t, lost)
	l.adoptAgainAndRestore(t, lost, backupPath)
}

func TestATakeoverLosesOnlyTheReportedWritesAndTheLostSiteReturns(t *testing.T) {
	runTakeover(t, lab.North, false)
}

func skipUnlessLong(t *testing.T) {
	if !*isLong {
		t.Skip("part of `make fault-test`")
	}
}

func TestATakeoverByTheSourceSite(t *testing.T) {
	skipUnlessLong(t)
	runTakeover(t, lab.Ridge, false)
}

func TestATakeoverLosesNothingOfAnyKindThatWaitsForBothSites(t *testing.T) {
	skipUnlessLong(t)
	runTakeover(t, lab.Ridge, true)
}

func TestATakeoverFromASiteThatIsOnlyCutOff(t *testing.T) {
	skipUnlessLong(t)
	l := startTakeoverLab(t, lab.North, false)
	require.NoError(t, l.CutLink(t.Context(), linkemulator.Selector{}))
	// The command line would reach the site, so the request goes to the survivor's control node alone.
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Site == lab.North && process.Role == lab.RoleControl {
			require.NoError(t, l.KillProcess(t.Context(), process.Name))
			l.killedNames = append(l.killedNames, process.Name)
		}
	}
	report := l.takeOver(t)
	require.NoError(t, l.HealLink(t.Context()))
	// The agents need no store to stop confirming.
	labtest.WaitUntil(t, func() error {
		if slices.ContainsFunc(l.MustGetStatus(t).Processes, func(process lab.Process) bool {
			return process.Site == lab.North && process.Resource != "" && process.PID != 0
		}) {
			return errors.New("a server of north is running")
		}
		return nil
	})
	end := time.Now()
	l.startLostSite(t)
	l.reconcileAndRejoin(t, l.requireReportedLoss(t, report, end))
}

// cutLinkInHandoff repeats a handoff that a busy test host declines, until its primary has logged phase.
func (l *takeoverLab) cutLinkInHandoff(t *testing.T, resource, phase string) {
	logPath := l.GetProcess(t, l.WaitForPrimary(t, resource).Agent).Log
	var commands sync.WaitGroup
	defer commands.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	commands.Go(func() {
		_ = clock.WaitUntil(ctx, time.Second, func() error { // The log shows the result.
			return l.BuildCommand(ctx, "resource", "handoff", resource, "--to", string(lab.Ridge)).Run()
		})
	})
	require.NoError(t, clock.WaitUntil(ctx, time.Millisecond, func() error {
		if log, _ := os.ReadFile(logPath); !bytes.Contains(log, []byte("phase="+phase)) {
			return fmt.Errorf("%s lacks phase %s", logPath, phase)
		}
		return nil
	}))
	require.NoError(t, l.CutLink(t.Context(), linkemulator.Selector{}))
}

func TestATakeoverInTheMiddleOfAHandoff(t *testing.T) {
	skipUnlessLong(t)
	for _, phase := range []string{"confirm", "verdict", "promote"} {
		for _, lostSite := range []domain.Site{lab.North, lab.Ridge} {
			t.Run(fmt.Sprintf("%s/%s", phase, lostSite), func(t *testing.T) {
				l := startTakeoverLab(t, lab.North, false)
				if lostSite == lab.Ridge {
					l.lostSite, l.survivor = lab.Ridge, lab.North
				}
				// A longer round trip widens each phase.
				_, err := l.ChangeLink(t.Context(), linkemulator.Change{RTT: new(60 * time.Millisecond)})
				require.NoError(t, err)
				l.cutLinkInHandoff(t, map[string]string{"confirm": "orders-db", "verdict": ledgerName, "promote": "orders-db"}[phase], phase)
				l.killLostSite(t)
				lost := l.requireReportedLoss(t, l.takeOver(t), time.Now())
				require.Empty(t, lost[ledgerName])
				l.startLostSite(t)
				l.reconcileAndRejoin(t, lost)
			})
		}
	}
}

func TestAResourceThatWaitsForBothSitesConfirmsNothingDuringALinkCut(t *testing.T) {
	skipUnlessLong(t)
	l := startTakeoverLab(t, lab.North, true)
	var clients []setClient
	for _, history := range l.histories {
		client, err := history.connect(t.Context(), l.GetURL(history.resource, lab.North))
		require.NoError(t, err)
		defer client.close()
		clients = append(clients, client)
	}
	require.NoError(t, l.CutLink(t.Context(), linkemulator.Selector{}))
	for _, client := range clients {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		require.Error(t, client.addMember(ctx, -1))
		require.NoError(t, ctx.Err(), "the gate has not closed the session")
		cancel()
	}
	require.NoError(t, l.HealLink(t.Context()))
	l.waitForWrites(t, lab.North, lab.Ridge)
	for _, history := range l.histories {
		require.Empty(t, l.listMissingWrites(t, history, l.GetURL(history.resource, lab.North)))
	}
}
