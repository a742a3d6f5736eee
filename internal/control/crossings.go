package control

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

// crossingWindowSeconds is the number of complete seconds over which a rate is averaged.
const crossingWindowSeconds = 4

// listCrossingsProcedure returns the crossings of the proxies that report to the called control node.
var listCrossingsProcedure = api.NewUnary[api.Empty, []api.Crossing]("/siteshift.v1.Control/ListCrossings", api.Control)

type crossingKey struct {
	from   domain.Site
	callee string
}

type crossingRates map[crossingKey]float64

func (r crossingRates) listCrossings() (crossings []api.Crossing) {
	for key, rate := range r {
		crossings = append(crossings, api.Crossing{From: key.from, Callee: key.callee, CallsPerSecond: rate})
	}
	return crossings
}

// crossingMeter counts the reported calls that crossed the link. The zero value is ready for use.
type crossingMeter struct {
	mutex   sync.Mutex
	buckets [crossingWindowSeconds + 1]struct {
		second int64
		counts map[crossingKey]int64
	}
}

// addCalls takes the calls that a proxy at site has reported. A call to a service is counted where it
// arrives, and one to a resource where it leaves for the owner that routes names.
func (m *crossingMeter) addCalls(now time.Time, calls []api.EdgeCount, site, otherSite domain.Site, routes map[string]domain.Route) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	bucket := &m.buckets[uint64(now.Unix())%uint64(len(m.buckets))]
	if bucket.second != now.Unix() || bucket.counts == nil {
		bucket.second, bucket.counts = now.Unix(), map[crossingKey]int64{}
	}
	for _, call := range calls {
		if call.From == api.CallerOtherSite {
			bucket.counts[crossingKey{otherSite, call.To}] += call.CallCount
		} else if routes[call.To].Site == otherSite {
			bucket.counts[crossingKey{site, call.To}] += call.CallCount
		}
	}
}

func (m *crossingMeter) computeRates(now time.Time) crossingRates {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rates := crossingRates{}
	for _, bucket := range m.buckets {
		if age := now.Unix() - bucket.second; age >= 1 && age <= crossingWindowSeconds {
			for key, count := range bucket.counts {
				rates[key] += float64(count) / crossingWindowSeconds
			}
		}
	}
	return rates
}

// listCrossings serves listCrossingsProcedure.
func (n *node) listCrossings(context.Context, *api.Empty) (*[]api.Crossing, error) {
	return new(n.crossings.computeRates(time.Now()).listCrossings()), nil
}

// gatherCrossings sums the crossings of every control node that answers.
func (n *node) gatherCrossings(ctx context.Context) []api.Crossing {
	var mutex sync.Mutex
	rates := crossingRates{}
	n.callReachableControls(ctx, func(ctx context.Context, _ int, paths *client.AddressGroup) {
		if crossings, err := client.CallFirst(ctx, paths, listCrossingsProcedure, &api.Empty{}); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			for _, crossing := range *crossings {
				rates[crossingKey{crossing.From, crossing.Callee}] += crossing.CallsPerSecond
			}
		}
	})
	return rates.listCrossings()
}
