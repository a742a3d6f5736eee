package httpproxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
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

var errNotOwner = fmt.Errorf("%w: the external resource is held, or the other site owns it", errNotSent)

// externalRoute is the route of an external resource, as long as lifetime lasts.
type externalRoute struct {
	api.ExternalRoute
	lifetime context.Context
	end      context.CancelFunc
}

// externalTable holds the routes of the external resources. It only spares clients errors: safety is the job of the fence hook.
type externalTable struct {
	mutex  sync.Mutex
	routes map[string]externalRoute
	// initial is the route of a resource that has never moved.
	initial api.ExternalRoute
	latest  map[string]api.ExternalRoute
}

// setRoutes ends the lifetime of each route whose owner or hold changes.
func (t *externalTable) setRoutes(latest map[string]api.ExternalRoute, initial api.ExternalRoute) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latest, t.initial = latest, initial
	for name, route := range t.routes {
		if next := t.findLatestLocked(name); next.Owner != route.Owner || next.IsHeld != route.IsHeld {
			route.end()
			delete(t.routes, name)
		}
	}
}

func (t *externalTable) findLatestLocked(name string) api.ExternalRoute {
	if route, found := t.latest[name]; found {
		return route
	}
	return t.initial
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
	if snapshot.Pinning != nil && snapshot.Pinning.IsSourceClosed {
		p.externals.setRoutes(nil, api.ExternalRoute{Owner: p.inv.TargetSite})
	} else {
		p.externals.setRoutes(snapshot.ExternalRoutes, api.ExternalRoute{Owner: p.inv.SourceSite})
	}
}

// dispatchExternal connects c to the owner of its resource, and never to the other site. It returns the lifetime of the route that it used.
// The proxy of the client does all the waiting, since a peer cannot send a connection elsewhere.
func (p *Proxy) dispatchExternal(c *call) (response *http.Response, lifetime context.Context, err error) {
	timeout := time.After(c.service.External.GetMaxHold() + promotionMargin)
	for {
		route := p.externals.getRoute(c.service.Name)
		var retry <-chan time.Time
		if err = errNotOwner; !route.IsHeld && (c.origin != originPeer || route.Owner == p.node.Site) {
			c.decision, c.servingSite, c.hasFailedAttempt, c.isRetry = routing.Decision{Site: route.Owner}, route.Owner, false, false
			response, err = p.dispatchRequest(c)
			retry = time.After(externalRetryDelay)
		}
		if !errors.Is(err, errNotSent) || c.origin == originPeer {
			return response, route.lifetime, err
		}
		select {
		case <-route.lifetime.Done():
		case <-retry:
		case <-timeout:
			return nil, nil, err
		case <-c.request.Context().Done():
			return nil, nil, err
		}
	}
}
