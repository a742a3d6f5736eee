package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// ResidualTraffic is what the source site's proxies received during a measurement.
type ResidualTraffic struct {
	Duration time.Duration `json:"duration"`
	// Calls is ordered by falling count.
	Calls []api.EdgeCount `json:"calls"`
	// UnmeasuredProxies have restarted, or a report of theirs is missing, so Calls may lack some of theirs.
	UnmeasuredProxies []string `json:"unmeasured_proxies,omitempty"`
}

// MeasureResidualTraffic counts the calls that the source site's proxies report until ctx ends. After a deadline of ctx, it waits
// for one more report of each. It calls markStarted, maybe repeatedly, once it has heard every proxy.
func (c *Client) MeasureResidualTraffic(ctx context.Context, closing *api.Closing, markStarted func()) (ResidualTraffic, error) {
	addresses := c.ListAddresses(closing.SourceSite)
	if len(addresses) == 0 {
		return ResidualTraffic{}, fmt.Errorf("the client configuration lists no control node of site %s", closing.SourceSite)
	}
	var mutex sync.Mutex
	startedAt, counts, coverages := time.Now(), map[api.EdgeCount]int64{}, map[string]*reportCoverage{}
	streamContext, stopStreams := context.WithCancel(context.WithoutCancel(ctx))
	defer stopStreams()
	receive := func(traffic *api.ProxyTraffic) error {
		mutex.Lock()
		defer mutex.Unlock()
		if coverages[traffic.Proxy] == nil {
			coverages[traffic.Proxy] = &reportCoverage{}
		}
		coverages[traffic.Proxy].addReport(traffic.Range, startedAt, time.Now())
		if len(coverages) >= len(closing.Proxies) {
			markStarted()
		}
		for _, call := range traffic.Calls {
			counts[api.EdgeCount{From: call.From, To: call.To}] += call.CallCount
		}
		return nil
	}
	var streams sync.WaitGroup
	for _, address := range addresses {
		streams.Go(func() {
			for isRunning := true; isRunning; isRunning = clock.Sleep(streamContext, retryDelay) == nil {
				_ = rpc.WatchProxyTraffic.Call(streamContext, c.api, address, &api.Empty{}, receive) // A failure shows as unmeasured proxies.
			}
		})
	}
	<-ctx.Done()
	endedAt := time.Now()
	// A proxy that stays silent becomes incomplete within MaxReportGap.
	isReportDue := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.ContainsFunc(closing.Proxies, func(proxy string) bool {
			return coverages[proxy].isComplete(time.Now()) && coverages[proxy].receivedAt.Before(endedAt)
		})
	}
	for errors.Is(ctx.Err(), context.DeadlineExceeded) && isReportDue() {
		time.Sleep(retryDelay)
	}
	stopStreams()
	streams.Wait()
	traffic := ResidualTraffic{Duration: endedAt.Sub(startedAt), Calls: []api.EdgeCount{}}
	for _, call := range slices.SortedFunc(maps.Keys(counts), func(first, second api.EdgeCount) int {
		return cmp.Or(cmp.Compare(counts[second], counts[first]), cmp.Compare(first.From, second.From), cmp.Compare(first.To, second.To))
	}) {
		call.CallCount = counts[call]
		traffic.Calls = append(traffic.Calls, call)
	}
	for _, proxy := range closing.Proxies {
		if !coverages[proxy].isComplete(time.Now()) {
			traffic.UnmeasuredProxies = append(traffic.UnmeasuredProxies, proxy)
		}
	}
	return traffic, nil
}
