package client

import (
	"context"
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// GetResourceStatus returns the status of the resource called name, with its replicas.
func (c *Client) GetResourceStatus(ctx context.Context, name string) (api.ResourceStatus, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return api.ResourceStatus{}, err
	}
	index := slices.IndexFunc(status.Resources, func(resource api.ResourceStatus) bool { return resource.Name == name })
	if index < 0 {
		return api.ResourceStatus{}, fmt.Errorf("resource %q is not in the inventory", name)
	}
	return status.Resources[index], nil
}

// AllowFailover calls api.AllowFailover at owner.
func (c *Client) AllowFailover(ctx context.Context, owner domain.Site, request api.AllowFailoverRequest) error {
	group, found := c.siteNodes[owner]
	if !found {
		return fmt.Errorf("the client configuration lists no control node of site %q", owner)
	}
	if _, err := callWithTimeout(ctx, callTimeout, group, api.AllowFailover, &request); err != nil {
		return describeCallError(err)
	}
	return nil
}
