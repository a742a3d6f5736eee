package httpproxy

import (
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"siteshift.example/siteshift/api"
)

// grpcServerErrors are the gRPC status codes that correspond to a 5xx status.
var grpcServerErrors = []codes.Code{codes.Unknown, codes.DeadlineExceeded, codes.Unimplemented, codes.Internal, codes.Unavailable, codes.DataLoss}

// batchCounters accumulates the traffic of one batch under one routing version.
type batchCounters struct {
	mutex   sync.Mutex
	traffic api.BatchTraffic
	strata  strataCounters
}

func (b *batchCounters) recordCall(c *call, method string, isAtTarget, isError bool, latency time.Duration) {
	b.strata.recordCall(c, method, isAtTarget, isError, latency)
	isSpillover := c.servingSite != c.decision.Site
	if !c.decision.EntersBatch && !isSpillover {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isSpillover {
		b.traffic.SpilloverCount++
	}
	if !c.decision.EntersBatch {
		return
	}
	cohort := &b.traffic.Source
	if isAtTarget {
		cohort = &b.traffic.Target
	}
	cohort.RequestCount++
	cohort.TotalLatency += latency
	if isError {
		cohort.ErrorCount++
	}
	if c.decision.IsPinned {
		b.traffic.PinnedCount++
	}
}

// hasServerErrorHead reports whether the head of response has a 5xx status or its gRPC equivalent.
func hasServerErrorHead(response *http.Response) bool {
	return response.StatusCode >= http.StatusInternalServerError || hasGRPCServerError(response.Header)
}

func hasGRPCServerError(fields http.Header) bool {
	statuses := fields["Grpc-Status"]
	if len(statuses) == 0 {
		return false
	}
	code, err := strconv.ParseUint(statuses[0], 10, 32)
	return err == nil && slices.Contains(grpcServerErrors, codes.Code(code))
}

// BuildReport returns the routing version in effect and the traffic that has been counted under it.
func (p *Proxy) BuildReport() api.ProxyReport {
	state := p.state.Load()
	report := api.ProxyReport{Proxy: p.node.Name, RoutingVersion: state.version, Traffic: map[string]api.BatchTraffic{}, Strata: map[string]api.Strata{}}
	if counts := p.instanceCounts.Load(); counts != nil {
		report.Instances = *counts
	}
	for batch, counters := range state.traffic {
		counters.mutex.Lock()
		if counters.traffic != (api.BatchTraffic{}) {
			report.Traffic[batch] = counters.traffic
		}
		counters.mutex.Unlock()
		if strata := counters.strata.buildStrata(); len(strata) > 0 {
			report.Strata[batch] = strata
		}
	}
	return report
}
