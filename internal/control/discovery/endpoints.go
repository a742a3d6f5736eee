package discovery

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/discovery/kubernetes"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

// EndpointSource finds the instances in the Kubernetes clusters of one site. Only one goroutine may call its methods.
type EndpointSource struct {
	Site domain.Site
	// Changed is notified when FindChanges may have a result.
	Changed wakeup.Signal

	inventory *inventory.Inventory
	watchers  map[inventory.KubernetesCluster]runningWatcher
	// servicesByKey maps the NAMESPACE/NAME of a Kubernetes Service to the services that use it, and "" to all services.
	servicesByKey map[string][]*inventory.Service

	mutex       sync.Mutex
	changedKeys map[string]bool
}

type runningWatcher struct {
	*kubernetes.Watcher
	cancel context.CancelFunc
}

// SetInventory watches the site's clusters in inv until ctx ends, and stops watching any other.
func (s *EndpointSource) SetInventory(ctx context.Context, inv *inventory.Inventory) {
	if inv == s.inventory {
		return
	}
	previous := s.watchers
	s.inventory, s.watchers, s.servicesByKey = inv, map[inventory.KubernetesCluster]runningWatcher{}, map[string][]*inventory.Service{}
	for _, cluster := range inv.KubernetesClusters {
		if running, found := previous[cluster]; found {
			s.watchers[cluster] = running
			delete(previous, cluster)
		} else if cluster.Site == s.Site {
			watchContext, cancel := context.WithCancel(ctx)
			s.watchers[cluster] = runningWatcher{&kubernetes.Watcher{Cluster: cluster, OnChange: s.markChanged}, cancel}
			go s.watchers[cluster].Run(watchContext)
		}
	}
	for _, removed := range previous {
		removed.cancel()
	}
	for index := range inv.Services {
		service := &inv.Services[index]
		s.servicesByKey[""] = append(s.servicesByKey[""], service)
		for _, reference := range service.Kubernetes[s.Site] {
			namespace, name, _ := reference.Split()
			s.servicesByKey[namespace+"/"+name] = append(s.servicesByKey[namespace+"/"+name], service)
		}
	}
	s.MarkAllChanged()
}

// MarkAllChanged makes the next FindChanges compare every service.
func (s *EndpointSource) MarkAllChanged() { s.markChanged("") }

func (s *EndpointSource) markChanged(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changedKeys == nil {
		s.changedKeys = map[string]bool{}
	}
	s.changedKeys[key] = true
	s.Changed.NotifyAll()
}

// FindChanges returns the entries of the services that have changed since the last call, and that differ from catalog's.
func (s *EndpointSource) FindChanges(catalog Catalog) []Entry {
	s.mutex.Lock()
	changedKeys := s.changedKeys
	s.changedKeys = nil
	s.mutex.Unlock()
	changes := map[string]Entry{}
	for key := range changedKeys {
		for _, service := range s.servicesByKey[key] {
			previous := catalog.GetEndpoints(service.Name)
			if next := s.findEndpoints(service, previous); len(next)+len(previous) > 0 && !reflect.DeepEqual(next, previous) {
				changes[service.Name] = encodeEntry(endpointsPrefix+service.Name, storedEntry{Kubernetes: next})
			}
		}
	}
	return slices.Collect(maps.Values(changes))
}

func (s *EndpointSource) findEndpoints(service *inventory.Service, previous map[string]api.KubernetesEndpoints) map[string]api.KubernetesEndpoints {
	next, isComplete := map[string]api.KubernetesEndpoints{}, true
	for cluster, watcher := range s.watchers {
		for _, reference := range service.Kubernetes[s.Site] {
			if source := cluster.Name + "/" + string(reference); cluster.Watches(s.Site, reference) {
				endpoints, isCurrent := watcher.FindEndpoints(reference, previous[source])
				isComplete = isComplete && (isCurrent || len(endpoints.Addresses) > 0)
				if len(endpoints.Addresses) > MaxInstanceCount {
					endpoints.Addresses, endpoints.Problem = endpoints.Addresses[:MaxInstanceCount], "the Service has more endpoints than are used"
				}
				next[source] = endpoints
			}
		}
	}
	// A source that has not answered yet may be the new name of a removed one.
	for source, endpoints := range previous {
		if _, isKept := next[source]; !isKept && !isComplete {
			next[source] = endpoints
		}
	}
	return next
}
