package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/rollout/diagnosis"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// callTimeout limits one call, with its failover.
	callTimeout = 4 * time.Second
	// connectTimeout is the time for which a request is repeated while no control node answers it.
	connectTimeout = 10 * time.Second
	retryDelay     = 100 * time.Millisecond
	// secondSiteTimeout limits the wait for a second site's status while the link is down.
	secondSiteTimeout = time.Second
)

// GetStatus returns the state of the migration. While the link is down, it combines what the two
// sites know.
func (c *Client) GetStatus(ctx context.Context) (*api.Status, error) {
	return c.QueryStatus(ctx, api.GetStatusRequest{})
}

// QueryStatus is GetStatus with options.
func (c *Client) QueryStatus(ctx context.Context, request api.GetStatusRequest) (*api.Status, error) {
	status, err := c.gatherStatus(ctx, request)
	if err == nil {
		diagnosis.DiagnoseStatus(status)
	}
	return status, err
}

func (c *Client) gatherStatus(ctx context.Context, request api.GetStatusRequest) (*api.Status, error) {
	status, err := callWithTimeout(ctx, callTimeout, c.allNodes, rpc.GetStatus, &request)
	for deadline := time.Now().Add(connectTimeout); err != nil; {
		if isPermanent(err) || time.Now().After(deadline) || clock.Sleep(ctx, retryDelay) != nil {
			return nil, describeCallError(err)
		}
		status, err = callWithTimeout(ctx, callTimeout, c.allNodes, rpc.GetStatus, &request)
	}
	if (status.IsLinkUp || status.IsFinalized) && status.Site == status.HomeSite {
		return status, nil
	}
	request.IsForwarded = true
	for site, group := range c.siteNodes {
		if site == status.Site {
			continue
		}
		if other, err := callWithTimeout(ctx, secondSiteTimeout, group, rpc.GetStatus, &request); err == nil {
			return mergeStatuses(status, other), nil
		}
	}
	return status, nil
}

// mergeStatuses combines the answers of two sites that cannot reach each other. Batches come from
// the home site, unless the other site has rolled one back locally. A resource comes from the site
// that knows its highest epoch, and otherwise from its owner. Each site describes itself.
func mergeStatuses(home, other *api.Status) *api.Status {
	if other.IsFinalized && other.Site == other.HomeSite {
		return other
	}
	if other.Site == other.HomeSite && home.Site != home.HomeSite {
		home, other = other, home
	}
	home.UnavailableControls = slices.DeleteFunc(home.UnavailableControls, func(name string) bool { return !slices.Contains(other.UnavailableControls, name) })
	for index, site := range home.Sites {
		for _, candidate := range other.Sites {
			if candidate.Name == site.Name && site.Name == other.Site {
				home.Sites[index] = candidate
			}
		}
	}
	for index, batch := range home.Batches {
		for _, local := range other.Batches {
			// The source site is alive, which the target site cannot know.
			if local.Name == batch.Name && len(other.Sites) > 0 && other.Sites[0].Name == other.Site && local.Weight >= batch.Weight {
				merged := &home.Batches[index]
				merged.RollbackHazard, merged.IsReversible, merged.IrreversibleReasons = local.RollbackHazard, local.IsReversible, local.IrreversibleReasons
			}
			switch {
			case local.Name != batch.Name:
			case local.Weight < batch.Weight && (local.State == api.BatchRollingBack || local.State == api.BatchSplit):
				home.Batches[index] = local
			case local.Weight > batch.Weight && (batch.State == api.BatchPending || batch.State == api.BatchShifting):
				home.Batches[index].State = api.BatchRollingBack
				home.Batches[index].NextAction = fmt.Sprintf("restore the link, or run `siteshift batch rollback %s --to %d`", batch.Name, batch.Weight)
			}
		}
	}
	for index, resource := range home.Resources {
		otherIndex := slices.IndexFunc(other.Resources, func(candidate api.ResourceStatus) bool { return candidate.Name == resource.Name })
		if otherIndex < 0 {
			continue
		}
		if candidate := other.Resources[otherIndex]; candidate.Epoch > resource.Epoch || candidate.Epoch == resource.Epoch && candidate.Owner == other.Site {
			home.Resources[index] = candidate
		}
	}
	return home
}

func callWithTimeout[Request, Response any](
	ctx context.Context, timeout time.Duration, group *AddressGroup, procedure rpc.Unary[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return CallFirst(ctx, group, procedure, request)
}
