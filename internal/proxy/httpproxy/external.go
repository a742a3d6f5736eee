package httpproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/proxy/routing"
)

const (
	// A connection waits for the resource's max_hold and then promotionMargin, which covers the promotion or the undo.
	promotionMargin = 2 * time.Second
	// externalDrainTimeout is the time that an open connection has for the answer to its last request.
	externalDrainTimeout = 500 * time.Millisecond
	// externalRetryDelay separates the attempts while a peer has not heard of a route yet.
	externalRetryDelay = 50 * time.Millisecond
)

var (
	errNotOwner   = fmt.Errorf("%w: the external resource is held, or the other site owns it", errNotSent)
	errNoLease    = fmt.Errorf("%w: no control node and no other proxy has confirmed the owner of the external resource", errNotSent)
	errClientLeft = errors.New("the client has closed the connection while it was held")
)

// externalRoute is the route of an external resource, as long as lifetime lasts.
type externalRoute struct {
	api.ExternalRoute
	lifetime context.Context
	end      context.CancelFunc
}

// externalTable holds the routes of the external resources. The fence hook keeps writes from a former owner, and lease keeps reads from it.
type externalTable struct {
	mutex  sync.Mutex
	routes map[string]externalRoute
	// initial is the route of a resource that has never moved.
	initial api.ExternalRoute
	latest  map[string]api.ExternalRoute
	// learned holds the routes of other proxies, which apply if they supersede latest.
	learned map[string]api.ExternalRoute
	lease   externalLease
	// isFinal is set once the source site is closed.
	isFinal atomic.Bool
}

func (t *externalTable) setRoutes(latest map[string]api.ExternalRoute, initial api.ExternalRoute) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latest, t.initial = latest, initial
	t.endChangedRoutesLocked()
}

// forgetLearnedRoutes keeps only a change of the owner that the snapshot lacks.
func (t *externalTable) forgetLearnedRoutes() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.learned, func(name string, route api.ExternalRoute) bool { return route.Epoch <= max(t.latest[name].Epoch, 1) })
	t.endChangedRoutesLocked()
}

// learnRoutes takes the routes of other proxies.
func (t *externalTable) learnRoutes(routes map[string]api.ExternalRoute) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, route := range routes {
		if route.Epoch >= t.learned[name].Epoch {
			t.learned[name] = route
		}
	}
	t.endChangedRoutesLocked()
}

// endChangedRoutesLocked ends the lifetime of each route whose owner or hold has changed.
func (t *externalTable) endChangedRoutesLocked() {
	for name, route := range t.routes {
		if next := t.findLatestLocked(name); next.Owner != route.Owner || next.IsHeld != route.IsHeld {
			route.end()
			delete(t.routes, name)
		}
	}
}

func (t *externalTable) findLatestLocked(name string) api.ExternalRoute {
	route, found := t.latest[name]
	if !found {
		route = t.initial
	}
	if learned := t.learned[name]; supersedes(learned, route) && !t.isFinal.Load() {
		return learned
	}
	return route
}

func (t *externalTable) getRoute(name string) externalRoute {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	route, found := t.routes[name]
	if !found {
		route.ExternalRoute = t.findLatestLocked(name)
		route.lifetime, route.end = context.WithCancel(context.Background())
		t.routes[name] = route
	}
	return route
}

func (p *Proxy) updateExternalRoutes(snapshot api.Snapshot) {
	isFinal := snapshot.Pinning != nil && snapshot.Pinning.IsSourceClosed
	if p.externals.isFinal.Store(isFinal); isFinal {
		p.externals.setRoutes(nil, api.ExternalRoute{Owner: p.inv.TargetSite})
	} else {
		p.externals.setRoutes(snapshot.ExternalRoutes, api.ExternalRoute{Owner: p.inv.SourceSite})
	}
}

// externalConnection is one connection to an external resource.
type externalConnection struct {
	table   *externalTable
	service *service
	// route is the one that the connection has used.
	route   externalRoute
	wasHeld bool
}

func (e *externalConnection) getHoldTimeout() time.Duration {
	return e.service.External.GetMaxHold() + promotionMargin
}

// dispatchExternal connects c to the owner of its resource, and never to the other site.
// The proxy of the client does all the waiting, since a peer cannot send a connection elsewhere.
func (p *Proxy) dispatchExternal(c *call, e *externalConnection) (response *http.Response, err error) {
	timeout := time.After(e.getHoldTimeout())
	for ; ; e.wasHeld = true {
		hasLease := p.externals.hasLease()
		e.route = p.externals.getRoute(c.service.Name)
		var retry <-chan time.Time
		switch writer, isSocket := c.writer.(*socketWriter); {
		case !hasLease:
			err, retry = errNoLease, time.After(externalRetryDelay)
		case e.route.IsHeld || c.origin == originPeer && e.route.Owner != p.node.Site:
			err = errNotOwner
		case e.wasHeld && isSocket && isAbandoned(writer.socket, true):
			return nil, errClientLeft // The server may count a connection without a login as an error.
		default:
			c.decision, c.servingSite, c.hasFailedAttempt, c.isRetry = routing.Decision{Site: e.route.Owner}, e.route.Owner, false, false
			response, err = p.dispatchRequest(c)
			retry = time.After(externalRetryDelay)
		}
		if !errors.Is(err, errNotSent) || c.origin == originPeer {
			return response, err
		}
		select {
		case <-e.route.lifetime.Done():
		case <-retry:
		case <-timeout:
			return nil, err
		case <-c.request.Context().Done():
			return nil, err
		}
	}
}

// admitInput decides on bytes that have just been read from client. Its site must own the resource at some time after their arrival.
func (e *externalConnection) admitInput(ctx context.Context, client io.ReadWriteCloser) bool {
	if !e.table.hasLease() && (!e.table.awaitLease(ctx, e.getHoldTimeout()) || isAbandoned(client, true)) {
		return false
	}
	return e.route.lifetime.Err() == nil || e.table.getRoute(e.service.Name).Owner == e.route.Owner
}
