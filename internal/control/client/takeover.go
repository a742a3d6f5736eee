package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// findSurvivor returns the control nodes of the site that is not lostSite, or nil.
func (c *Client) findSurvivor(lostSite domain.Site) *AddressGroup {
	for site, group := range c.siteNodes {
		if site != lostSite {
			return group
		}
	}
	return nil
}

// InspectTakeover asks the surviving site what a takeover would lose. It adds a blocker if the lost site answers this client.
func (c *Client) InspectTakeover(ctx context.Context, request api.InspectTakeoverRequest) (*api.TakeoverReport, error) {
	lostNodes, survivor := c.siteNodes[request.LostSite], c.findSurvivor(request.LostSite)
	if survivor == nil || lostNodes == nil && len(c.siteNodes) > 1 {
		return nil, fmt.Errorf("the lost site is %q, but the client configuration has the sites %v, and needs the surviving one", request.LostSite, slices.Sorted(maps.Keys(c.siteNodes)))
	}
	isAnswering := make(chan bool, 1)
	go func() {
		if lostNodes == nil {
			isAnswering <- false
			return
		}
		_, err := callWithTimeout(ctx, callTimeout/2, lostNodes, rpc.GetStatus, &api.GetStatusRequest{IsForwarded: true})
		isAnswering <- err == nil
	}()
	report, err := callWithTimeout(ctx, callTimeout, survivor, rpc.InspectTakeover, &request)
	for deadline := time.Now().Add(connectTimeout); err != nil; {
		if isPermanent(err) || time.Now().After(deadline) || clock.Sleep(ctx, retryDelay) != nil {
			return nil, describeCallError(err)
		}
		report, err = callWithTimeout(ctx, callTimeout, survivor, rpc.InspectTakeover, &request)
	}
	if <-isAnswering && len(report.Blockers) == 0 {
		report.Blockers = []string{fmt.Sprintf("site %s is not lost, since its control nodes answer this client", request.LostSite)}
	}
	return report, nil
}
