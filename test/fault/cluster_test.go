package fault_test

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

const (
	// database is the resource at which faults are aimed. The others share its agents and its batch.
	database  = estate.OrdersDatabase
	cache     = estate.CatalogCache
	batchName = "stores"
	// finalReadTimeout bounds the wait for a database to answer after all faults have been healed.
	finalReadTimeout = 45 * time.Second
)

var resourceNames = []string{database, estate.PaymentsDatabase, cache}

// cluster is a minimal lab whose plan has one batch with all resources and one HTTP service.
type cluster struct {
	*labtest.Lab
	controls *client.Client
	account  toolchain.Account
	// initialProcesses gives names, roles and logs without a status call, which would wait for a paused agent.
	initialProcesses []lab.Process
	// hasDurableRedis is set if the Redis holds data, so that it is checked as a database.
	hasDurableRedis bool
	// hasMySQL is set if database is a MySQL.
	hasMySQL bool
}

// startCluster starts a lab of executable, or of the current sources if that is empty.
func startCluster(t *testing.T, executable string) *cluster {
	return startClusterWithRedis(t, executable, *redisHoldsData)
}

func startClusterWithRedis(t *testing.T, executable string, holdsData bool) *cluster {
	return startClusterWithEngines(t, executable, holdsData, *isMySQL)
}

func startClusterWithEngines(t *testing.T, executable string, holdsData, hasMySQL bool) *cluster {
	service := startService(t)
	editInventory := func(inv *inventory.Inventory) {
		inv.Services, inv.Ingress.Routes = []inventory.Service{service}, map[string]string{"/": serviceName}
		// Live affinity attributes the recorder's database calls to the service, and after a minute pins the weighted route too.
		inv.Routing.Affinity = inventory.AffinityPlan
		inv.Resources[slices.IndexFunc(inv.Resources, func(resource inventory.Resource) bool { return resource.Name == cache })].Cache = !holdsData
	}
	// Go listens with Multipath TCP by default, whose sockets accept no packet filter. No client uses it.
	options := lab.Options{Size: lab.SizeMinimal, Executable: executable, Environment: []string{"GODEBUG=multipathtcp=0"}, EditInventory: editInventory}
	if hasMySQL {
		require.NoError(t, labtest.CheckMySQL(t))
		options.HasMySQL, options.MySQLName = true, database
	}
	c := &cluster{Lab: labtest.StartLab(t, options), hasDurableRedis: holdsData, hasMySQL: hasMySQL}
	t.Cleanup(func() {
		if t.Failed() {
			c.keepServerLogs(t)
		}
	})
	c.initialProcesses = c.MustGetStatus(t).Processes
	var err error
	c.account, err = toolchain.SelectAccount(c.GetDirectory(), labtest.GetExecutable(t))
	require.NoError(t, err)
	c.controls, err = client.Load(c.GetClientConfigPath())
	require.NoError(t, err)
	t.Cleanup(c.controls.Close)
	plan := &domain.Plan{
		FormatVersion: domain.PlanFormatVersion, Batches: []domain.Batch{{Name: batchName, Members: append([]string{serviceName}, resourceNames...)}},
		Affinity: []domain.AffinityRule{{Service: serviceName, Operation: "GET " + pinnedPath, Store: database}},
	}
	result, err := c.controls.RunCommand(t.Context(), api.Command{Kind: api.CommandApply, Plan: plan}, nil)
	require.NoError(t, cmp.Or(err, result.GetError()))
	return c
}

// experiment is one run of a scenario.
type experiment struct {
	*cluster
	t *testing.T
	// random depends only on the seed and the scenario's name.
	random   *rand.Rand
	recorder *history.Recorder
	// undoActions undo the active faults, and faultEndCallbacks record that the cluster has recovered from them.
	undoActions, faultEndCallbacks []func()
	operators                      sync.WaitGroup
	// allowedCrashCounts holds, by process name, the crashes before the scenario plus those that its faults explain.
	allowedCrashCounts map[string]int
	fenceLogs          []fenceLog
}

// requireScenario runs s, and requires a recovery without an operator, no unexplained crash and a history without violations.
func (c *cluster) requireScenario(t *testing.T, s scenario) {
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("replay with: go test ./test/fault -seed %d -scenario '^%s$'", *seed, s.name)
		}
	})
	finish := func(e *experiment) {
		e.waitForRecovery()
		require.Empty(t, e.listUnexplainedCrashes(), "processes that crashed without a fault")
	}
	c.runScenario(t, s, finish, func(report *history.Report) {
		t.Log(report)
		if report.HasViolations() {
			t.Fail()
		}
	})
}

// runScenario passes the checker's report to judge even if the scenario fails, and writes the history
// beside the lab's logs.
func (c *cluster) runScenario(t *testing.T, s scenario, finish func(*experiment), judge func(*history.Report)) {
	nameHash := fnv.New64a()
	_, _ = nameHash.Write([]byte(s.name))
	e := &experiment{cluster: c, t: t, random: rand.New(rand.NewPCG(*seed, nameHash.Sum64())), allowedCrashCounts: c.countCrashes(t)}
	if s.prepare != nil {
		s.prepare(e)
	}
	config := history.Config{
		Resources: e.listResources(), ClientConfigPath: c.GetClientConfigPath(), Rate: *operationRate, Seed: e.random.Uint64(), ListsAllFaults: true,
	}
	e.addRoutes(&config)
	if *isLong && s.rateFactor != 0 {
		config.Rate *= s.rateFactor
	}
	var err error
	e.recorder, err = history.StartRecording(t.Context(), config)
	require.NoError(t, err)
	t.Logf("the history starts at %s", time.Now().UTC().Format(time.StampMilli))
	defer func() {
		// The history is checked even if a fault cannot be healed.
		defer func() { judge(e.finishHistory(s.name)) }()
		e.healFaults()
	}()
	ctx, stopSampling := context.WithCancel(t.Context())
	var sampler errgroup.Group
	// Only the short set shares its cores with other packages' tests.
	if !s.needsWholeHost && !*isLong {
		sampler.Go(func() error { return e.recordOverloads(ctx) })
	}
	defer func() {
		stopSampling()
		require.NoError(t, sampler.Wait())
	}()
	e.waitForAllProxies()
	s.run(e)
	finish(e)
}

func (e *experiment) listResources() (resources []history.Resource) {
	processes := e.MustGetStatus(e.t).Processes
	for _, name := range resourceNames {
		resource := history.Resource{Name: name, HoldsData: e.hasDurableRedis}
		for _, process := range processes {
			if process.Role == lab.RoleProxy {
				resource.ProxyURLs = append(resource.ProxyURLs, process.URLs[name])
			} else if process.Resource == name {
				resource.ServerURLs = append(resource.ServerURLs, cmp.Or(process.SocketURL, process.DirectURL))
			}
		}
		resources = append(resources, resource)
	}
	return resources
}

func (e *experiment) finishHistory(scenarioName string) *history.Report {
	e.operators.Wait()
	ctx, cancel := context.WithTimeout(e.t.Context(), finalReadTimeout)
	defer cancel()
	recorded, err := e.recorder.Finish(ctx)
	if err != nil {
		e.t.Log(err)
	}
	e.limitStallExemptions(recorded)
	e.addHolds(recorded)
	path := filepath.Join(cmp.Or(*historyDirectory, filepath.Join(e.GetDirectory(), "logs")), strings.ReplaceAll(scenarioName, "/", "-")+".history.jsonl.gz")
	require.NoError(e.t, recorded.WriteFile(path))
	return history.Check(recorded)
}

// waitForRecovery heals all faults, and waits until no step runs, every resource has one primary and
// five healthy replicas, every process runs, and every proxy serves every resource.
// Before that, the faults last until each HTTP route that they do not exempt has followed its rollback, or is late.
func (e *experiment) waitForRecovery() {
	labtest.WaitUntil(e.t, e.recorder.CheckRoutingSettled)
	e.healFaults()
	e.operators.Wait()
	labtest.WaitUntil(e.t, func() error {
		status, err := e.controls.GetStatus(e.t.Context())
		if err != nil {
			return err
		}
		batch := status.Batches[0]
		// An advance that a cut or missing acknowledgements have stopped keeps that reason until an operator repeats it.
		needsRepeat := batch.NextAction == "restore the link and repeat the command" || strings.HasPrefix(batch.NextAction, "restore the link and the proxies, and repeat ")
		awaitsOperator := batch.State == api.BatchSplit || needsRepeat && !batch.HasRunningCommand && status.IsLinkUp
		if batch.State == api.BatchCuttingOver || batch.State == api.BatchRollingBack || batch.Blocker != "" && !awaitsOperator {
			return fmt.Errorf("the batch is %s: %s", batch.State, batch.Blocker)
		}
		for _, resource := range status.Resources {
			if resource.Primary == "" || resource.HealthyReplicaCount != resource.ReplicaCount {
				return fmt.Errorf("%s has primary %q and %d healthy replicas of %d: %v",
					resource.Name, resource.Primary, resource.HealthyReplicaCount, resource.ReplicaCount, resource.Blockers)
			}
		}
		return nil
	})
	e.RequireHealthy(e.t)
	// A rollback that a fault has blocked resumes by itself, and its handoffs restart servers.
	labtest.WaitUntil(e.t, e.checkProcessesRunning)
	e.waitForStoreMembers()
	e.waitForAllProxies()
	labtest.WaitUntil(e.t, e.recorder.CheckRoutingSettled)
	for _, endFault := range e.faultEndCallbacks {
		endFault()
	}
	e.faultEndCallbacks = nil
}

func (e *experiment) checkProcessesRunning() error {
	if exited := e.selectProcesses(func(p lab.Process) bool { return p.PID == 0 }); len(exited) > 0 {
		return fmt.Errorf("%s has exited; see %s", exited[0].Name, exited[0].Log)
	}
	return nil
}

// waitForStoreMembers waits until each control node answers, which it does once it has rejoined its
// site's store. Until then, the loss of another node would be outside the fault model.
func (e *experiment) waitForStoreMembers() {
	for _, address := range slices.Concat(e.controls.ListAddresses(lab.North), e.controls.ListAddresses(lab.Ridge)) {
		labtest.WaitUntil(e.t, func() error { return e.checkStoreMember(address, history.MaxStall) })
	}
}

func (e *experiment) checkStoreMember(address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(e.t.Context(), timeout)
	defer cancel()
	if _, err := rpc.GetStatus.Call(ctx, e.controls.API(), address, &api.GetStatusRequest{IsForwarded: true}); err != nil {
		return fmt.Errorf("control node %s: %w", address, err)
	}
	return nil
}

// findWrite returns the first acknowledged write to resource that started after start, through a
// proxy whose address has addressPrefix.
func (e *experiment) findWrite(resource string, start time.Duration, addressPrefix string) (history.Operation, bool) {
	return e.recorder.FindOperation(start, func(o *history.Operation) bool {
		return o.Resource == resource && o.Outcome == history.OutcomeOK &&
			(o.Kind == history.KindAppend || o.Kind == history.KindCacheSet) && strings.HasPrefix(o.Address, addressPrefix)
	})
}

// waitForWrite waits until findWrite finds one.
func (e *experiment) waitForWrite(resource string, start time.Duration, addressPrefix string) (write history.Operation) {
	e.t.Helper()
	labtest.WaitUntil(e.t, func() error {
		var found bool
		write, found = e.findWrite(resource, start, addressPrefix)
		if !found {
			return fmt.Errorf("%s has acknowledged no write via %q since %s", resource, addressPrefix+"*", start)
		}
		return nil
	})
	return write
}

// waitForWrites waits until every resource has acknowledged a write that starts after this call.
func (e *experiment) waitForWrites() {
	e.t.Helper()
	start := e.recorder.GetTime()
	for _, resource := range resourceNames {
		e.waitForWrite(resource, start, "")
	}
}

func (e *experiment) waitForAllProxies() {
	e.t.Helper()
	start := e.recorder.GetTime()
	for _, proxy := range e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleProxy }) {
		for _, resource := range resourceNames {
			e.waitForWrite(resource, start, getHost(proxy)+":")
		}
	}
}

func getHost(process lab.Process) string {
	return netip.MustParseAddrPort(process.Address).Addr().String()
}

// keepLoad lets the clients run for duration, which is a part of the scenario and not a wait for a condition.
func (*experiment) keepLoad(duration time.Duration) { time.Sleep(duration) }

func (e *experiment) selectProcesses(matches func(lab.Process) bool) []lab.Process {
	return slices.DeleteFunc(e.MustGetStatus(e.t).Processes, func(p lab.Process) bool { return !matches(p) })
}

// startCommand runs command in the background. The channel delivers its result, which has no outcome
// if no control node answered.
func (e *experiment) startCommand(command api.Command) <-chan api.CommandResult {
	results := make(chan api.CommandResult, 1)
	e.operators.Go(func() {
		ctx, cancel := context.WithTimeout(e.t.Context(), labtest.Timeout)
		defer cancel()
		result, err := e.recorder.RunCommand(ctx, command)
		e.logEvent("%s %s%s %s: %s %s (error: %v)", command.Kind, command.Batch, command.Resource, command.Site, result.Outcome, result.Reason, err)
		results <- result
	})
	return results
}

// requireCommand runs a command that no fault affects.
func (e *experiment) requireCommand(command api.Command) {
	e.t.Helper()
	require.NoError(e.t, (<-e.startCommand(command)).GetError())
}

func (e *experiment) logEvent(format string, arguments ...any) {
	e.t.Helper()
	e.t.Logf("%.3fs %s", e.recorder.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// buildBatchCommand returns the command that moves the batch to site. A rollback must also run while the link is cut.
func buildBatchCommand(site domain.Site) api.Command {
	if site == lab.North {
		return api.Command{Kind: api.CommandRollback, Batch: batchName, AcceptsOutage: true}
	}
	return api.Command{Kind: api.CommandAdvance, Batch: batchName, Weight: new(domain.Weight(100)), SkipAnalysis: true}
}

// placeBatch moves the batch to site before the clients start. A busy machine can make a step decline.
func (e *experiment) placeBatch(site domain.Site) {
	labtest.WaitUntil(e.t, func() error {
		result, err := e.controls.RunCommand(e.t.Context(), buildBatchCommand(site), nil)
		return cmp.Or(err, result.GetError())
	})
	e.RequireHealthy(e.t)
}

func getOtherSite(site domain.Site) domain.Site {
	if site == lab.North {
		return lab.Ridge
	}
	return lab.North
}

// waitForOwner waits until every resource is writable at site.
func (e *experiment) waitForOwner(site domain.Site) {
	labtest.WaitUntil(e.t, func() error {
		if primaries := e.selectProcesses(func(p lab.Process) bool { return p.Primary && p.Site == site }); len(primaries) != len(resourceNames) {
			return fmt.Errorf("%d of %d resources are writable at %s", len(primaries), len(resourceNames), site)
		}
		return nil
	})
}
