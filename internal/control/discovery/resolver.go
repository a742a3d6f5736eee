package discovery

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// lookupTimeout applies to each name.
	lookupTimeout = 4 * time.Second
	// A lookup counts against maxConcurrentLookupCount for at most maxSlotDuration, so that unanswered names starve no other.
	maxConcurrentLookupCount = 64
	maxSlotDuration          = 250 * time.Millisecond
	// maxConcurrentTargetCount applies to the targets of one SRV name.
	maxConcurrentTargetCount = 32
)

// Resolver looks up the instances of one site.
type Resolver struct {
	site domain.Site
	dial dialFunc
}

// NewResolver returns a resolver that asks the DNS server at serverAddress, or those of the host if
// that is empty.
func NewResolver(site domain.Site, serverAddress string) *Resolver {
	return &Resolver{site: site, dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, cmp.Or(serverAddress, address))
	}}
}

// FindChanges looks up services, and returns the entries of those whose lookup differs from catalog's.
func (r *Resolver) FindChanges(ctx context.Context, services []inventory.Service, catalog Catalog) (changes []Entry) {
	resolutions := r.resolveNames(ctx, services)
	for _, service := range services {
		previous, found := catalog.FindLookup(service.Name)
		if lookup := r.buildLookup(service, resolutions, previous); !found || !reflect.DeepEqual(previous, lookup) {
			changes = append(changes, EncodeLookup(service.Name, lookup))
		}
	}
	return changes
}

// resolution is the result of the lookup of one name.
type resolution struct {
	addresses []string
	err       error
}

func (r *Resolver) resolveNames(ctx context.Context, services []inventory.Service) map[string]*resolution {
	resolutions, slots := map[string]*resolution{}, make(chan struct{}, maxConcurrentLookupCount)
	var running sync.WaitGroup
	defer running.Wait()
	for _, service := range services {
		for _, name := range service.DNS[r.site] {
			if resolutions[name] != nil {
				continue
			}
			result, releaseSlot := &resolution{}, sync.OnceFunc(func() { <-slots })
			resolutions[name] = result
			slots <- struct{}{}
			running.Go(func() {
				defer releaseSlot()
				defer time.AfterFunc(maxSlotDuration, releaseSlot).Stop()
				result.addresses, result.err = runHedgedLookup(ctx, func(ctx context.Context, current attempt) ([]string, error) {
					return r.resolveName(ctx, current, name)
				})
			})
		}
	}
	return resolutions
}

func (r *Resolver) buildLookup(service inventory.Service, resolutions map[string]*resolution, previous Lookup) Lookup {
	lookup := Lookup{Inventory: sortUnique(service.Instances[r.site])}
	for _, name := range service.DNS[r.site] {
		if lookup.DNS == nil {
			lookup.DNS = map[string]api.DNSAnswer{}
		}
		addresses, err := resolutions[name].addresses, resolutions[name].err
		if err != nil {
			if !previous.DNS[name].IsStale {
				slog.Warn("a DNS lookup failed; keeping the previous addresses", "service", service.Name, "name", name, "error", err)
			}
			addresses = previous.DNS[name].Addresses
		}
		addresses = sortUnique(addresses)
		lookup.DNS[name] = api.DNSAnswer{Addresses: addresses[:min(len(addresses), MaxInstanceCount)], IsStale: err != nil}
	}
	return lookup
}

// resolveName uses the SRV records of the best priority, and ignores their weights.
func (r *Resolver) resolveName(ctx context.Context, current attempt, name string) ([]string, error) {
	dns := current.newDNSResolver(r.dial)
	if !inventory.IsSRVName(name) {
		host, port, _ := net.SplitHostPort(name)
		return current.resolveHost(ctx, dns, host, port)
	}
	_, records, err := dns.LookupSRV(ctx, "", "", name)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	resolved := make([][]string, len(records))
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(maxConcurrentTargetCount)
	for index, record := range records {
		if record.Priority == records[0].Priority {
			running.Go(func() (err error) {
				resolved[index], err = current.resolveHost(ctx, dns, record.Target, strconv.Itoa(int(record.Port)))
				return err
			})
		}
	}
	err = running.Wait()
	return slices.Concat(resolved...), err
}

func (a attempt) resolveHost(ctx context.Context, dns *net.Resolver, host, port string) (addresses []string, _ error) {
	if a.isIPv4Only {
		ips, err := dns.LookupIP(ctx, "ip4", host)
		for _, ip := range ips {
			addresses = append(addresses, net.JoinHostPort(ip.String(), port))
		}
		return addresses, err // Without the AAAA answer, a name that is not found may still have instances.
	}
	ips, err := dns.LookupHost(ctx, host)
	for _, ip := range ips {
		addresses = append(addresses, net.JoinHostPort(ip, port))
	}
	return addresses, ignoreNotFound(err)
}

// ignoreNotFound accepts a name without records, which is how DNS says that there is no instance.
func ignoreNotFound(err error) error {
	if dnsError, found := errors.AsType[*net.DNSError](err); found && dnsError.IsNotFound {
		return nil
	}
	return err
}
