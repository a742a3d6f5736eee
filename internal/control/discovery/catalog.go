// Package discovery determines the service instances of one site from four sources: the inventory and DNS, which
// a Resolver looks up; Kubernetes, which an EndpointSource watches; and registrations. The control leader stores
// the first three beside the registrations in the site store, and a Catalog decodes those entries into the lists that
// proxies receive.
package discovery

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/api"
)

const (
	formatVersion = 1
	// MaxInstanceCount limits the registrations of one service, and the addresses of one DNS name or Kubernetes Service.
	MaxInstanceCount = 1024

	lookupPrefix       = "/instances/looked-up/"
	endpointsPrefix    = "/instances/kubernetes/"
	registrationPrefix = "/instances/registered/"
)

// Lookup holds a service's instances from the inventory and from DNS.
type Lookup struct {
	Inventory []string                 `json:"inventory,omitempty"`
	DNS       map[string]api.DNSAnswer `json:"dns,omitempty"`
}

// storedEntry is the value of any key of a Catalog.
type storedEntry struct {
	FormatVersion int `json:"format_version"`
	Lookup
	Kubernetes map[string]api.KubernetesEndpoints `json:"kubernetes,omitempty"`
	TTLSeconds int64                              `json:"ttl_seconds,omitempty"`
}

// Entry is one key of the site store. An empty Value means that the key was deleted.
type Entry struct {
	Key, Value string
	LeaseID    int64
}

// Lease is the store's lease of a registration, which deletes the registration when it expires.
type Lease struct{ ID, TTLSeconds int64 }

// Catalog holds the decoded entries. It is immutable, and the zero value is empty.
type Catalog struct {
	lookups   map[string]Lookup
	endpoints map[string]map[string]api.KubernetesEndpoints
	// leases maps a service and an address to the lease of that registration.
	leases map[string]map[string]Lease
	// addresses has an entry for each service in lookups.
	addresses map[string][]string
}

func encodeEntry(key string, entry storedEntry) Entry {
	entry.FormatVersion = formatVersion
	value, _ := json.Marshal(entry) // The entry has only types that encode.
	return Entry{Key: key, Value: string(value)}
}

// EncodeLookup returns the entry that stores the lookup of service.
func EncodeLookup(service string, lookup Lookup) Entry {
	return encodeEntry(lookupPrefix+service, storedEntry{Lookup: lookup})
}

// EncodeRegistration returns the entry that stores registration.
func EncodeRegistration(registration api.Registration) Entry {
	return encodeEntry(registrationPrefix+registration.Service+"/"+registration.Address, storedEntry{TTLSeconds: registration.TTLSeconds})
}

// IsEntryKey reports whether key belongs to a Catalog.
func IsEntryKey(key string) bool {
	return strings.HasPrefix(key, lookupPrefix) || strings.HasPrefix(key, endpointsPrefix) || strings.HasPrefix(key, registrationPrefix)
}

// ApplyEntries returns the catalog that results from entries, whose keys satisfy IsEntryKey.
func (c Catalog) ApplyEntries(entries []Entry) (Catalog, error) {
	if len(entries) == 0 {
		return c, nil
	}
	next := Catalog{lookups: cloneMap(c.lookups), endpoints: cloneMap(c.endpoints), leases: cloneMap(c.leases), addresses: cloneMap(c.addresses)}
	isChanged := map[string]bool{}
	for _, entry := range entries {
		var stored storedEntry
		if entry.Value != "" {
			if err := json.Unmarshal([]byte(entry.Value), &stored); err != nil {
				return c, fmt.Errorf("decode %s: %w", entry.Key, err)
			} else if stored.FormatVersion != formatVersion {
				return c, fmt.Errorf("%s has format_version %d, but this build reads version %d", entry.Key, stored.FormatVersion, formatVersion)
			}
		}
		name, isLookup := strings.CutPrefix(entry.Key, lookupPrefix)
		name, isEndpoints := strings.CutPrefix(name, endpointsPrefix)
		service, address, _ := strings.Cut(strings.TrimPrefix(name, registrationPrefix), "/")
		if !isChanged[service] {
			next.leases[service], isChanged[service] = cloneMap(next.leases[service]), true
		}
		switch {
		case isLookup:
			next.lookups[service] = stored.Lookup
		case isEndpoints:
			next.endpoints[service] = stored.Kubernetes
		case entry.Value == "":
			delete(next.leases[service], address)
		default:
			next.leases[service][address] = Lease{ID: entry.LeaseID, TTLSeconds: stored.TTLSeconds}
		}
	}
	for service := range isChanged {
		if lookup, found := next.lookups[service]; found {
			addresses := append(next.ListRegistered(service), lookup.Inventory...)
			for _, answer := range lookup.DNS {
				addresses = append(addresses, answer.Addresses...)
			}
			next.addresses[service] = sortUnique(append(addresses, selectPods(next.endpoints[service])...))
		}
	}
	return next, nil
}

// selectPods omits terminating pods if any source has a current, ready one.
func selectPods(sources map[string]api.KubernetesEndpoints) (addresses []string) {
	hasReadyPod := slices.ContainsFunc(slices.Collect(maps.Values(sources)), func(endpoints api.KubernetesEndpoints) bool {
		return len(endpoints.Addresses) > 0 && !endpoints.IsTerminating && endpoints.Problem == ""
	})
	for _, endpoints := range sources {
		if !endpoints.IsTerminating || !hasReadyPod {
			addresses = append(addresses, endpoints.Addresses...)
		}
	}
	return addresses
}

// GetAddresses maps each service that has been looked up to its sorted addresses from all sources.
func (c Catalog) GetAddresses() map[string][]string { return c.addresses }

// FindLookup returns the stored lookup of service.
func (c Catalog) FindLookup(service string) (lookup Lookup, found bool) {
	lookup, found = c.lookups[service]
	return lookup, found
}

// GetEndpoints returns api.ServiceInstances.Kubernetes of service.
func (c Catalog) GetEndpoints(service string) map[string]api.KubernetesEndpoints {
	return c.endpoints[service]
}

// FindLease returns the lease of a registered instance.
func (c Catalog) FindLease(service, address string) (lease Lease, found bool) {
	lease, found = c.leases[service][address]
	return lease, found
}

// ListRegistered returns the sorted addresses that are registered for service.
func (c Catalog) ListRegistered(service string) []string {
	return slices.Sorted(maps.Keys(c.leases[service]))
}

func cloneMap[Value any](source map[string]Value) map[string]Value {
	clone := make(map[string]Value, len(source))
	maps.Copy(clone, source)
	return clone
}

func sortUnique(addresses []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}
