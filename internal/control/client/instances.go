package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// instanceCallTimeout covers the election of a leader in the site store.
const instanceCallTimeout = 5 * time.Second

// ListSites returns the configured sites in alphabetical order.
func (c *Client) ListSites() []domain.Site { return slices.Sorted(maps.Keys(c.siteNodes)) }

// IsSiteClosed reports whether another site says that a finalize has closed site, so that a failed call to it is no error.
func (c *Client) IsSiteClosed(ctx context.Context, site domain.Site) bool {
	return slices.ContainsFunc(c.ListSites(), func(other domain.Site) bool {
		if other == site {
			return false
		}
		status, err := CallSite(ctx, c, other, rpc.GetStatus, &api.GetStatusRequest{IsForwarded: true})
		return err == nil && status.IsFinalized && status.HomeSite != site
	})
}

// CallSite calls an idempotent procedure at any control node of site.
func CallSite[Request, Response any](
	ctx context.Context, c *Client, site domain.Site, procedure rpc.Unary[Request, Response], request *Request,
) (*Response, error) {
	group, found := c.siteNodes[site]
	if !found {
		return nil, fmt.Errorf("site is %q, expected one of the configured sites %v", site, c.ListSites())
	}
	ctx, cancel := context.WithTimeout(ctx, instanceCallTimeout)
	defer cancel()
	response, err := CallFirst(ctx, group, procedure, request)
	if err != nil {
		return nil, describeCallError(err)
	}
	return response, nil
}

// ReloadInstances makes every control node read its inventory again, since any of them may become the
// leader. It fails if a node does not, or if the nodes have read different instances.
func (c *Client) ReloadInstances(ctx context.Context) (results []api.ReloadResult, _ error) {
	var failures []error
	var addresses []string
	for _, site := range c.ListSites() {
		if !c.IsSiteClosed(ctx, site) {
			addresses = append(addresses, c.ListAddresses(site)...)
		}
	}
	for _, address := range addresses {
		callContext, cancel := context.WithTimeout(ctx, instanceCallTimeout)
		result, err := rpc.ReloadInstances.Call(callContext, c.api, address, &api.Empty{})
		cancel()
		if err != nil {
			failures = append(failures, fmt.Errorf("the control node at %s has not reloaded: %w", address, err))
			continue
		}
		results = append(results, *result)
		if result.Checksum != results[0].Checksum {
			failures = append(failures, fmt.Errorf("the inventories of %s and %s list different instances; copy the file to every control node and repeat the command",
				results[0].Node, result.Node))
		}
	}
	return results, errors.Join(failures...)
}

// checkKubernetesAccess asks every control node of each cluster's site, since any of them may become the leader.
func (c *Client) checkKubernetesAccess(ctx context.Context, clusters []inventory.KubernetesCluster) error {
	for _, cluster := range clusters {
		if c.siteNodes[cluster.Site] == nil {
			continue
		}
		for _, address := range c.ListAddresses(cluster.Site) {
			callContext, cancel := context.WithTimeout(ctx, inventoryCallTimeout)
			_, err := rpc.CheckKubernetesAccess.Call(callContext, c.api, address, &cluster)
			cancel()
			if err != nil && !c.IsSiteClosed(ctx, cluster.Site) {
				return fmt.Errorf("the control node at %s cannot watch Kubernetes cluster %s: %w", address, cluster.Name, err)
			}
		}
	}
	return nil
}
