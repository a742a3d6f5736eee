package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
)

// stageDrainTimeout limits the drain of each stage, not counting its extension by httpproxy.Serve.
const stageDrainTimeout = 10 * time.Second

// upgradeDrainTimeout leaves a WebSocket the rest of that time for its close frame.
const upgradeDrainTimeout = stageDrainTimeout - time.Second

// The drain stages, in order. A request from outside makes calls to services, and those make
// transactions, so each stage stays open until the one before it has finished.
const (
	stageInbound = iota
	stageEgress
	stageResources
	stageCount
)

// serveFunc drains when its listener is closed, and aborts when ctx ends.
type serveFunc func(ctx context.Context, listener net.Listener) error

// endpointKey identifies one listener of the proxy.
type endpointKey struct {
	name, address string
	stage         int
}

// endpoint is a listener that the inventory asks for.
type endpoint struct {
	endpointKey
	prepare func() (serveFunc, error)
}

// endpointServer serves a changing set of endpoints. Calls of its methods must be sequential.
type endpointServer struct {
	listeners *listenerSet
	servers   *errgroup.Group
	// serving ends when the proxy is to exit, or an endpoint has failed.
	serving context.Context
	// drainFunctions close the listener of a running endpoint, and return once it has drained.
	drainFunctions map[endpointKey]func()
}

func newEndpointServer(ctx context.Context, listeners *listenerSet) *endpointServer {
	servers, serving := errgroup.WithContext(ctx)
	return &endpointServer{listeners: listeners, servers: servers, serving: serving, drainFunctions: map[endpointKey]func(){}}
}

// startEndpoint needs an open listener at the address of key.
func (s *endpointServer) startEndpoint(key endpointKey, serve serveFunc) {
	ctx, abort := context.WithCancel(context.WithoutCancel(s.serving))
	ctx, closeUpgrades := httpproxy.WithUpgradeClose(ctx)
	var extension atomic.Int64
	ctx = httpproxy.WithDrainExtension(ctx, func(duration time.Duration) { extension.Store(int64(duration)) })
	// The extension is known before either timeout ends.
	callAfter := func(timeout time.Duration, function func()) {
		if clock.Sleep(ctx, timeout) == nil && clock.Sleep(ctx, time.Duration(extension.Load())) == nil {
			function()
		}
	}
	listener, drained := s.listeners.getListener(key.address), make(chan struct{})
	s.servers.Go(func() error {
		defer close(drained)
		return serve(ctx, listener)
	})
	s.drainFunctions[key] = func() {
		defer abort()
		go callAfter(stageDrainTimeout, abort)
		go callAfter(upgradeDrainTimeout, closeUpgrades)
		_ = listener.Close()
		<-drained
	}
}

// setEndpoints starts the endpoints that do not run, and drains those that are not listed. One that cannot
// move to its new address keeps the old one, unless that belongs to another now.
func (s *endpointServer) setEndpoints(endpoints []endpoint) (failures error) {
	owners := map[string]endpointKey{}
	for _, next := range endpoints {
		owners[next.address] = next.endpointKey
	}
	for key := range s.drainFunctions {
		if owner, isListed := owners[key.address]; isListed && owner != key {
			s.removeEndpoint(key)
		}
	}
	obsolete := maps.Clone(s.drainFunctions)
	for _, next := range endpoints {
		delete(obsolete, next.endpointKey)
		if s.drainFunctions[next.endpointKey] != nil {
			continue
		}
		if err := s.addEndpoint(next); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", next.name, err))
			maps.DeleteFunc(obsolete, func(key endpointKey, _ func()) bool { return key.name == next.name })
		}
	}
	for key := range obsolete {
		s.removeEndpoint(key)
	}
	return failures
}

func (s *endpointServer) removeEndpoint(key endpointKey) {
	s.listeners.closeListener(key.address)
	go s.drainFunctions[key]()
	delete(s.drainFunctions, key)
}

func (s *endpointServer) addEndpoint(added endpoint) error {
	if err := s.listeners.bindListener(added.address); err != nil {
		return err
	}
	serve, err := added.prepare()
	if err != nil {
		s.listeners.closeListener(added.address)
		return err
	}
	s.startEndpoint(added.endpointKey, serve)
	return nil
}

// drainEndpoints drains stage by stage, and returns the first failure of an endpoint.
func (s *endpointServer) drainEndpoints() error {
	slog.Info("proxy is draining")
	for stage := range stageCount {
		var draining sync.WaitGroup
		for key, drain := range s.drainFunctions {
			if key.stage == stage {
				draining.Go(drain)
			}
		}
		draining.Wait()
	}
	return s.servers.Wait()
}
