package load

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
)

const sweepConcurrency = 32

// FindSessionSites reads the orders of every session of the workload once, and returns the site that
// served each. A session enters at the ingress that the workload does not use for it.
func FindSessionSites(ctx context.Context, target Target) (map[string]domain.Site, error) {
	transport := newTransport()
	defer transport.CloseIdleConnections()
	ingressSites, operations := slices.Sorted(maps.Keys(target.IngressURLs)), make([]Operation, sessionCount)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(sweepConcurrency)
	for index := range operations {
		operations[index] = Operation{Kind: KindReadOrders, SessionID: formatSessionID(index), ProductID: 1}
		reads.Go(func() error {
			_, err := sendRequest(ctx, transport, target.IngressURLs[ingressSites[(index+1)%len(ingressSites)]], &operations[index])
			return err
		})
	}
	err := reads.Wait()
	sites := map[string]domain.Site{}
	for _, operation := range operations {
		sites[operation.SessionID] = operation.ServedBy
	}
	return sites, err
}
