package discovery

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// hedgeDelay precedes the hedges of a lookup. They are needed since the host's timeout for one server, by default 5 s, exceeds lookupTimeout.
const hedgeDelay = time.Second

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// attempt is one way to look up a name. The zero value is that of the host's resolver.
type attempt struct {
	// skippedServerCount is the number of the host's first DNS servers that are not asked. A host has at most three.
	skippedServerCount int
	isIPv4Only         bool
}

// hedges is in the order of preference.
var hedges = []attempt{{isIPv4Only: true}, {skippedServerCount: 1}, {skippedServerCount: 2}}

// runHedgedLookup uses the addresses of a hedge only if the ordinary attempt fails. It ignores one that finds none, since
// a later server may not know the site's names.
func runHedgedLookup(ctx context.Context, lookUp func(context.Context, attempt) ([]string, error)) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	results := make([]atomic.Pointer[[]string], len(hedges))
	for index, hedge := range hedges {
		timer := time.AfterFunc(hedgeDelay, func() {
			if addresses, err := lookUp(ctx, hedge); err == nil && len(addresses) > 0 {
				results[index].Store(&addresses)
			}
		})
		defer timer.Stop()
	}
	addresses, err := lookUp(ctx, attempt{})
	for index := 0; err != nil && index < len(results); index++ {
		if found := results[index].Load(); found != nil {
			return *found, nil
		}
	}
	return addresses, err
}

// newDNSResolver returns a resolver whose queries to the skipped servers time out at once.
func (a attempt) newDNSResolver(dial dialFunc) *net.Resolver {
	var mutex sync.Mutex
	var skippedAddresses []string
	isSkipped := func(address string) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if len(skippedAddresses) < a.skippedServerCount && !slices.Contains(skippedAddresses, address) {
			skippedAddresses = append(skippedAddresses, address)
		}
		return slices.Contains(skippedAddresses, address)
	}
	// Without StrictErrors, a lost A answer beside an empty AAAA answer would count as no instance.
	return &net.Resolver{PreferGo: true, StrictErrors: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isSkipped(address) {
			return nil, os.ErrDeadlineExceeded
		}
		return dial(ctx, network, address)
	}}
}
