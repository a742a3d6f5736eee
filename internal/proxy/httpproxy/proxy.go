package httpproxy

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/fallback"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// Proxy is the HTTP part of one proxy node. It is safe for concurrent use.
type Proxy struct {
	// inv and node are those of the start. Only their sites and names are read, which never change.
	inv           *inventory.Inventory
	node          inventory.Proxy
	table         *routing.Table
	credential    *identity.Identity
	configuration atomic.Pointer[configuration]
	state         atomic.Pointer[routingState]
	// configurationMutex serializes the changes of configuration, and guards the result of searchPeer.
	configurationMutex sync.Mutex
	foundPeerName      string
	// instanceCounts is the result of the latest survey.
	instanceCounts atomic.Pointer[map[string]api.InstanceCount]
	sampledBatches atomic.Pointer[[]string]
	holds          *holdTable
	streams        streamTable
	externals      externalTable
	droppedBaggage droppedBaggageTable
	// queuedCount adds up the admissionQueues.
	queuedCount atomic.Int32
	// breakers maps the domain.OperationKey of each called affinity rule to its *fallbackBreaker.
	breakers sync.Map
	exchange fallbackExchange
	// lifetime ends with Close, and limits the gate watches.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// routingState is everything that changes with a snapshot.
type routingState struct {
	version    uint64
	steps      map[string]api.BatchStep
	steering   *routing.Steering
	traffic    map[string]*batchCounters
	operations operationTable
}

// New returns the HTTP proxy of node. Until the first Update it knows no plan.
func New(inv *inventory.Inventory, node inventory.Proxy, table *routing.Table, credential *identity.Identity) *Proxy {
	proxy := &Proxy{
		inv: inv, node: node, table: table, credential: credential,
		holds: newHoldTable(),
	}
	proxy.streams.streams, proxy.droppedBaggage.entries = map[*call]*streamState{}, map[[2]string]droppedBaggageEntry{}
	proxy.state.Store(&routingState{steering: routing.NewSteering(inv, node.Site, table, api.Snapshot{})})
	proxy.lifetime, proxy.endLifetime = context.WithCancel(context.Background())
	proxy.configuration.Store(&configuration{})
	proxy.externals.routes, proxy.externals.learned = map[string]externalRoute{}, map[string]api.ExternalRoute{}
	proxy.exchange.receiptTimes, proxy.exchange.reportedAt = map[fallback.Notice]time.Time{}, time.Now()
	proxy.exchange.timer = time.AfterFunc(time.Hour, proxy.sendFallbackReport)
	proxy.exchange.timer.Stop()
	proxy.SetInventory(inv)
	proxy.Update(api.Snapshot{})
	return proxy
}

// Update applies the plan, weights and instances of snapshot. A new routing version resets the
// traffic counters of each batch that does not keep its step. Calls of Update must be sequential.
func (p *Proxy) Update(snapshot api.Snapshot) {
	previous := p.state.Load()
	next := &routingState{
		version:  snapshot.RoutingVersion,
		steps:    snapshot.Steps,
		steering: previous.steering.DeriveSteering(p.configuration.Load().Inventory, snapshot),
		traffic:  map[string]*batchCounters{},
	}
	next.operations = carryOperationCounters(previous.operations, next.steering.IndexShiftingOperations())
	for key := range next.operations {
		if previous.operations[key] == nil {
			p.getBreaker(key).setSharedExpiry(time.Time{})
			p.exchange.detector.DiscardEvidence(key)
		}
	}
	for name, addresses := range snapshot.Instances {
		if service := p.findService(name); service != nil {
			service.setInstances(addresses)
		}
	}
	if snapshot.Plan != nil {
		for _, batch := range snapshot.Plan.Batches {
			counters := previous.traffic[batch.Name]
			if counters == nil || previous.version != next.version && !api.HasSameStep(previous.steps, next.steps, batch.Name) {
				counters = &batchCounters{}
			}
			next.traffic[batch.Name] = counters
		}
	}
	p.state.Store(next)
	p.updateExternalRoutes(snapshot)
	p.reviewStreams()
	for _, returnTime := range next.steering.ListReturnTimes() {
		time.AfterFunc(time.Until(returnTime), p.reviewStreams)
	}
}

// findService returns the service with that name or host name, in any letter case, or nil.
func (p *Proxy) findService(name string) *service {
	current, key := p.configuration.Load(), strings.ToLower(name)
	return cmp.Or(current.services[key], current.hostNames[key])
}

// Close ends the gate watches, and closes the idle connections to instances and peers.
func (p *Proxy) Close() {
	p.endLifetime()
	p.configuration.Load().peers.closeIdleConnections()
	p.configuration.Load().fallbackPeers.detectors.closeIdleConnections()
	for _, service := range p.configuration.Load().services {
		service.getInstances().closeIdleConnections()
	}
}

// ServeIngress serves a request from an outside client, whose siteshift baggage is not trusted.
func (p *Proxy) ServeIngress(writer http.ResponseWriter, request *http.Request) {
	if !p.admitClient(writer, request, originIngress) {
		return
	}
	serviceName, found := p.configuration.Load().ingress.findService(decodeSegments(httpmessage.GetEncodedPath(request)))
	if !found {
		writeError(writer, http.StatusNotFound, "no ingress route matches path %q", request.URL.Path)
		return
	}
	sessionKey := p.configuration.Load().ingress.getSessionKey(request)
	if sessionKey == "" {
		sessionKey = getClientAddress(request)
	}
	carried := baggage{foreignMembers: parseBaggage(request.Header).foreignMembers}
	carried.bucket = routing.HashSessionKey(sessionKey)
	p.serveCall(writer, request, serviceName, call{origin: originIngress, baggage: carried})
}

// ServeEgress serves a request from a service to the service that its Host header names.
func (p *Proxy) ServeEgress(writer http.ResponseWriter, request *http.Request) {
	if !p.admitClient(writer, request, originEgress) {
		return
	}
	carried := parseBaggage(request.Header)
	if carried.bucket == routing.NoBucket {
		if sessionKey := p.configuration.Load().ingress.getSessionKey(request); sessionKey != "" {
			carried.bucket = routing.HashSessionKey(sessionKey)
		}
	}
	host := strings.TrimSuffix(stripPort(request.Host), ".")
	p.serveCall(writer, request, host, call{origin: originEgress, baggage: carried})
}

// writeError writes a response of the proxy itself.
func writeError(writer http.ResponseWriter, status int, format string, values ...any) {
	http.Error(writer, "siteshift proxy: "+fmt.Sprintf(format, values...), status)
}
