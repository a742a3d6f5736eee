package httpproxy

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"siteshift.example/siteshift/internal/inventory"
)

// The retry budget of a service allows minRetryCount concurrent retries, plus one for every
// callsPerRetry open calls.
const (
	minRetryCount = 256
	callsPerRetry = 5
)

// service is the state of one called service.
type service struct {
	inventory.Service
	// instances are those of the proxy's own site.
	instances atomic.Pointer[[]*upstream]
	// These count the calls that await their response headers: all of them, and those that are a
	// retry, a spill-over or a mirror.
	openCount, retryCount, spilloverCount, mirrorCount atomic.Int32
	bodyProfiles                                       *bodyProfileTable
	admission                                          *admissionQueue
}

func newService(definition inventory.Service, addresses []string) *service {
	s := &service{Service: definition, admission: &admissionQueue{}, bodyProfiles: &bodyProfileTable{profiles: map[string]*bodyProfile{}}}
	s.instances.Store(new([]*upstream))
	s.setInstances(addresses)
	return s
}

func (s *service) getInstances() upstreamGroup { return upstreamGroup{*s.instances.Load()} }

// setInstances replaces the instances. One that remains keeps its health and its connections, and
// one that is removed finishes its open calls.
func (s *service) setInstances(addresses []string) {
	previous := *s.instances.Load()
	if slices.EqualFunc(previous, addresses, func(instance *upstream, address string) bool { return instance.address == address }) {
		return
	}
	removed := map[string]*upstream{}
	for _, instance := range previous {
		removed[instance.address] = instance
	}
	instances := make([]*upstream, len(addresses))
	for index, address := range addresses {
		instances[index] = removed[address]
		if instances[index] == nil {
			instances[index] = s.newInstance(address)
		}
		delete(removed, address)
	}
	s.instances.Store(&instances)
	for _, instance := range removed {
		instance.closeIdleConnections()
	}
}

func (s *service) newInstance(address string) *upstream {
	instance, host := newUpstream(address, nil), address
	instance.isTCP = s.Protocol == inventory.ProtocolTCP
	if instance.tls = s.GetInstanceTLS(); instance.tls != nil {
		// A server with several names refuses a Host that differs from the SNI.
		host = instance.tls.ServerName
	}
	if s.HealthPath != "" {
		instance.probeRequest = func(ctx context.Context) (*http.Request, error) {
			return http.NewRequestWithContext(ctx, http.MethodGet, "http://"+host+s.HealthPath, nil)
		}
	}
	return instance
}

// reserveRetry takes one retry from the budget, which the caller returns by decrementing retryCount.
// The budget keeps the calls that waited for a dead instance from reaching the others all at once.
func (s *service) reserveRetry() bool {
	if s.retryCount.Add(1) <= minRetryCount+s.openCount.Load()/callsPerRetry {
		return true
	}
	s.retryCount.Add(-1)
	return false
}
