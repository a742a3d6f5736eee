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
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/enrolment"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/intake"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/store"
)

var errStoreStopped = errors.New("the site store member stopped")

// node is one run of a control node, from the opening of its store member to the closing.
type node struct {
	inv       *inventory.Inventory
	self      inventory.Control
	otherSite domain.Site
	machine   rollout.Machine
	store     *store.Store
	client    *api.Client
	// peerControls are the other site's control nodes, on every path.
	peerControls  *client.AddressGroup
	views         *viewCache
	reports       *reportTable
	feed          *proxyFeed
	sources       *instanceSources
	link          linkTable
	traffic       *intake.Window
	clock         monotonicClock
	credential    *identity.Identity
	crossings     crossingMeter
	dashboardPoll sharedPoll
	watchers      trafficWatchers
	// hasQuorum is set while the node's view is confirmed to be current.
	hasQuorum atomic.Bool
}

// Run runs the control node called name until ctx ends.
func Run(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, name string) error {
	self, found := inv.FindControl(name)
	if !found {
		return fmt.Errorf("control node %q is not in the inventory", name)
	}
	listener, err := net.Listen("tcp", self.API.Address)
	if err != nil {
		return err
	}
	traffic := intake.NewWindow(name, inv.Analysis.TraceWindow)
	receiver := intake.NewReceiver(traffic)
	var servers sync.WaitGroup
	defer servers.Wait()
	serverContext, stopServers := context.WithCancel(ctx)
	defer stopServers()
	mux, router := http.NewServeMux(), &memberRouter{}
	mux.Handle("/", router)
	enrolment.RegisterProcedures(mux, inv, self, credential)
	monitoring.RegisterEndpoints(mux, nodeMonitor{router, credential})
	// ServePeers fails only when the listener is closed, which only the end of serverContext causes.
	policy := link.Policy{Roles: api.RenewCertificate.Callers, HostNames: self.ListHostNames()}
	servers.Go(func() { _ = api.ServePeers(serverContext, link.AcceptPeers(listener, credential, policy), mux) })
	for _, address := range self.OTLPAddresses {
		servers.Go(func() { receiveTraces(serverContext, receiver, address, credential, self.ListHostNames()) })
	}
	sources := &instanceSources{}
	for {
		err := runMember(ctx, inv, credential, self, traffic, sources, router)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errStoreStopped) {
			return err
		}
		slog.Warn("reopening the site store", "error", err)
	}
}

func runMember(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, self inventory.Control, traffic *intake.Window, sources *instanceSources, router *memberRouter) error {
	member, err := store.Open(ctx, inv, credential, self.Name)
	if err != nil {
		return err
	}
	defer member.Close()
	n := &node{
		inv: inv, self: self, otherSite: inv.GetOtherSite(self.Site), store: member, traffic: traffic, sources: sources, credential: credential,
		machine: rollout.Machine{Inventory: inv, Site: self.Site},
		client:  api.NewClient(credential), reports: newReportTable(inv, self), clock: newMonotonicClock(), feed: newProxyFeed(),
	}
	defer n.client.Close()
	n.peerControls = client.NewAddressGroup(n.client, inv.ListControlAddresses(self.Site, n.otherSite))
	if n.views, err = loadViewCache(ctx, member.Client(), n.machine); err != nil {
		return err
	}
	slog.Info("control node is serving", "name", self.Name, "address", self.API.Address)

	group, ctx := errgroup.WithContext(ctx)
	router.current.Store(&memberHandler{Handler: n.buildHandler(), node: n, ctx: ctx})
	group.Go(func() error { return n.views.followStore(ctx) })
	group.Go(func() error { return n.monitorQuorum(ctx) })
	group.Go(func() error { return n.publishSnapshots(ctx) })
	group.Go(func() error { return n.runWhileLeader(ctx) })
	for _, sibling := range n.reports.siblings {
		group.Go(func() error { return n.shareReports(ctx, sibling) })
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
	api.WatchSnapshot.Register(mux, n.streamSnapshots)
	api.ReportLink.Register(mux, n.grantBandwidth)
	api.ReportProxy.Register(mux, n.receiveProxyReport)
	api.SubmitCommand.Register(mux, n.submitCommand)
	api.GetProgress.Register(mux, n.getProgress)
	api.PredictCommands.Register(mux, n.predictCommands)
	api.AllowFailover.Register(mux, n.allowFailover)
	api.VerifyResource.Register(mux, n.verifyResource)
	api.GetStatus.Register(mux, n.getStatus)
	n.registerAuditProcedures(mux)
	api.ReadTraffic.Register(mux, n.traffic.StreamTraffic)
	api.GetJobSignal.Register(mux, n.getJobSignal)
	api.WatchProxyTraffic.Register(mux, n.watchers.streamTraffic)
	checkQuorumProcedure.Register(mux, n.checkQuorum)
	shareReportsProcedure.Register(mux, n.receiveSharedReports)
	watchSiteProcedure.Register(mux, n.streamSite)
	n.registerInstanceProcedures(mux)
	n.registerDashboard(mux)
	monitoring.RegisterDiscovery(mux, n.inv, n.self.Site, n.isClosed)
	return mux
}

// monitorQuorum keeps hasQuorum current, until ctx ends or the store member stops.
func (n *node) monitorQuorum(ctx context.Context) error {
	for {
		_, err := n.views.readCurrent(ctx)
		n.hasQuorum.Store(err == nil)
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
func (n *node) buildObservation(current *view) rollout.Observation {
	reports := map[domain.Site]rollout.SiteReport{n.self.Site: n.reports.summarizeSite(current.state)}
	if peer, isLinkUp := n.reports.getPeerReport(); isLinkUp {
		reports[n.otherSite] = peer
	}
	return rollout.Observation{
		Now: n.clock.readTime(), ClockID: n.clock.id, WallTime: time.Now().UTC(),
		RestoreID: current.restoreID, Records: current.records, Reports: reports,
	}
}
