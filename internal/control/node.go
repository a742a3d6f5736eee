// Package control is the control node. Every node serves the operator API, distributes snapshots to
// its site's proxies and agents, and collects their reports. The leader of the site store also
// mirrors the other site's state and records, and drives the rollout state machine. Leadership only
// avoids duplicate work: every write is a compare-and-swap, and every order carries a generation.
package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/audit"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/distribution"
	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/control/intake"
	"siteshift.example/siteshift/internal/control/notify"
	"siteshift.example/siteshift/internal/control/reports"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/rpc"
)

var errStoreStopped = errors.New("the site store member stopped")

// process is the part of a control node that outlives its store member.
type process struct {
	inventory     *inventory.Live
	inventoryFeed *distribution.Feed
	self          inventory.Control
	credential    *identity.Identity
	traffic       *intake.Window
	sources       instanceSources
}

// node is one run of a control node, from the opening of its store member to the closing.
type node struct {
	*process
	otherSite domain.Site
	store     *store.Store
	client    *rpc.Client
	// peerControls are the other site's control nodes, on every path.
	peerControls  *client.AddressGroup
	views         *view.Cache
	reports       *reports.Table
	feed          *proxyFeed
	link          linkTable
	auditBatcher  audit.Batcher
	clock         monotonicClock
	crossings     reports.CrossingMeter
	dashboardPoll sharedPoll
	// statusGroups maps an api.GetStatusRequest to its coalesce.Group.
	statusGroups sync.Map
	watchers     trafficWatchers
	// hasQuorum is set while the node's view is confirmed to be current.
	hasQuorum atomic.Bool
	startup   startupComparison
	// dispatcher is nil unless the node is the leader.
	dispatcher atomic.Pointer[notify.Dispatcher]
}

// Run runs the control node called name until ctx ends.
func Run(ctx context.Context, live *inventory.Live, credential *identity.Identity, name string) error {
	inv := live.Get()
	self, found := inv.FindControl(name)
	if !found {
		return fmt.Errorf("control node %q is not in the inventory", name)
	}
	listener, err := tcplistener.Listen("tcp", self.API.Address)
	if err != nil {
		return err
	}
	traffic := intake.NewWindow(name, inv.Analysis.TraceWindow)
	p := &process{inventory: live, inventoryFeed: distribution.NewFeed(live, name), self: self, credential: credential, traffic: traffic}
	receiver := intake.NewReceiver(traffic)
	var servers sync.WaitGroup
	defer servers.Wait()
	serverContext, stopServers := context.WithCancel(ctx)
	defer stopServers()
	mux, router := http.NewServeMux(), &memberRouter{}
	mux.Handle("/", router)
	enrolment.RegisterProcedures(mux, live, self, credential)
	rpc.PollInventory.Register(mux, p.inventoryFeed.ServePoll)
	monitoring.RegisterEndpoints(mux, nodeMonitor{router, credential})
	// ServePeers fails only when the listener is closed, which only the end of serverContext causes.
	policy := link.Policy{Roles: rpc.RenewCertificate.Callers, HostNames: self.ListHostNames()}
	servers.Go(func() { _ = rpc.ServePeers(serverContext, link.AcceptPeers(listener, credential, policy), mux) })
	for _, address := range self.OTLPAddresses {
		servers.Go(func() { receiveTraces(serverContext, receiver, address, credential, self.ListHostNames()) })
	}
	for {
		err := p.runMember(ctx, router)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errStoreStopped) {
			return err
		}
		slog.Warn("reopening the site store", "error", err)
	}
}

func (p *process) runMember(ctx context.Context, router *memberRouter) error {
	inv, self := p.inventory.Get(), p.self
	member, err := store.Open(ctx, inv, p.credential, self.Name)
	if err != nil {
		return err
	}
	defer member.Close()
	n := &node{
		process: p, otherSite: inv.GetOtherSite(self.Site), store: member,
		client: rpc.NewClient(p.credential), reports: reports.NewTable(inv, self), clock: newMonotonicClock(), feed: newProxyFeed(),
	}
	defer n.client.Close()
	n.peerControls = client.NewAddressGroup(n.client, inv.ListControlAddresses(self.Site, n.otherSite))
	unsubscribe, _ := p.inventory.Subscribe(n.reconfigureNode) // The handler cannot fail.
	defer unsubscribe()
	if n.views, err = view.LoadCache(ctx, member.Client(), p.inventory, self.Site); err != nil {
		return err
	}
	slog.Info("control node is serving", "name", self.Name, "address", self.API.Address)

	group, ctx := errgroup.WithContext(ctx)
	router.current.Store(&memberHandler{Handler: n.buildHandler(), node: n, ctx: ctx})
	group.Go(func() error { return n.views.FollowStore(ctx) })
	group.Go(func() error { return n.monitorQuorum(ctx) })
	group.Go(func() error { return n.restoreInventory(ctx) })
	group.Go(func() error { return n.publishSnapshots(ctx) })
	group.Go(func() error { return n.runWhileLeader(ctx) })
	for _, sibling := range n.reports.Siblings {
		group.Go(func() error { return n.reports.ShareReports(ctx, n.client, sibling) })
	}
	err = group.Wait()
	select {
	case <-member.Done():
		return errStoreStopped
	default:
		return err
	}
}

func (n *node) buildHandler() http.Handler {
	mux := http.NewServeMux()
	n.store.RegisterProcedures(mux)
	n.newAdoptionCoordinator().RegisterProcedures(mux)
	rpc.WatchSnapshot.Register(mux, n.streamSnapshots)
	rpc.ReportLink.Register(mux, n.grantBandwidth)
	rpc.ReportProxy.Register(mux, n.receiveProxyReport)
	rpc.SubmitCommand.Register(mux, n.submitCommand)
	rpc.InspectTakeover.Register(mux, n.inspectTakeover)
	probeOtherSiteProcedure.Register(mux, n.probeOtherSite)
	rpc.GetProgress.Register(mux, n.getProgress)
	rpc.PredictCommands.Register(mux, n.predictCommands)
	rpc.Evacuate.Register(mux, n.evacuateAgent)
	rpc.VerifyResource.Register(mux, n.verifyResource)
	rpc.GetStatus.Register(mux, n.getStatus)
	n.registerAuditProcedures(mux)
	rpc.ReadTraffic.Register(mux, n.traffic.StreamTraffic)
	rpc.GetJobSignal.Register(mux, n.getJobSignal)
	rpc.WatchProxyTraffic.Register(mux, n.watchers.streamTraffic)
	checkQuorumProcedure.Register(mux, n.checkQuorum)
	reports.ShareProcedure.Register(mux, n.receiveSharedReports)
	watchSiteProcedure.Register(mux, n.streamSite)
	relayWatchSiteProcedure.Register(mux, n.watchSite)
	relayProbeProcedure.Register(mux, n.relayProbe)
	relayHandoffProcedure.Register(mux, n.relayHandoff)
	n.registerInstanceProcedures(mux)
	n.registerInventoryProcedures(mux)
	n.registerDashboard(mux)
	monitoring.RegisterDiscovery(mux, n.inventory, n.self.Site, n.isClosed)
	return mux
}

// monitorQuorum keeps hasQuorum current, until ctx ends or the store member stops.
func (n *node) monitorQuorum(ctx context.Context) error {
	for {
		_, err := n.views.ReadCurrent(ctx)
		if n.hasQuorum.Store(err == nil); err == nil {
			n.startup.observeQuorum(time.Now())
		}
		select {
		case <-ctx.Done():
			return nil
		case <-n.store.Done():
			return errStoreStopped
		case <-time.After(api.SnapshotHeartbeatInterval / 2):
		}
	}
}

// buildObservation returns the part of an observation that every node has.
func (n *node) buildObservation(current *view.View) rollout.Observation {
	reports := map[domain.Site]rollout.SiteReport{n.self.Site: n.reports.SummarizeSite(current.State)}
	if peer, isLinkUp := n.reports.GetPeerReport(); isLinkUp {
		reports[n.otherSite] = peer
	}
	return rollout.Observation{
		Now: n.clock.readTime(), ClockID: n.clock.id, WallTime: time.Now().UTC(),
		RestoreID: current.RestoreID, Records: current.Records, Reports: reports, Trust: n.credential.GetTrust(),
		SavedRouting: n.reports.GetSavedRouting(),
	}
}
