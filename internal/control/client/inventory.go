package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/internal/transport/servicetls"
)

const (
	inventoryCallTimeout = 10 * time.Second
	// inventoryWaitTimeout allows for a node whose control node is paused.
	inventoryWaitTimeout  = 20 * time.Second
	inventoryPollInterval = 50 * time.Millisecond
	maxApplyAttemptCount  = 5
)

// GetInventory returns the cluster's inventory.
func (c *Client) GetInventory(ctx context.Context) (*inventory.Document, error) {
	document, err := callWithTimeout(ctx, inventoryCallTimeout, c.allNodes, rpc.GetInventory, &api.Empty{})
	if err != nil {
		return nil, describeCallError(err)
	}
	return document, nil
}

// ApplyInventory makes the file at path the next version of the inventory. It starts again if another version intervenes.
func (c *Client) ApplyInventory(ctx context.Context, path string, isDryRun bool) (*rpc.InventoryChange, error) {
	var statusError error
	getStatus := sync.OnceValues(func() (*api.Status, error) { return c.GetStatus(ctx) })
	isUnadopted := func(name string) bool {
		var status *api.Status
		status, statusError = getStatus()
		return statusError == nil && slices.ContainsFunc(status.Resources, func(resource api.ResourceStatus) bool {
			return resource.Name == name && resource.GetUnmanagedState() == api.ManagementObserved
		})
	}
	for range maxApplyAttemptCount {
		base, err := c.GetInventory(ctx)
		if err != nil {
			return nil, err
		}
		update, err := inventory.LoadUpdate(path, base, isUnadopted)
		if err := errors.Join(err, statusError); err != nil {
			return nil, err
		}
		changes, err := update.DecodeChanges(path)
		if err != nil {
			return nil, err
		}
		// A proxy keeps its previous setting if a file that only its host has is invalid.
		if err := errors.Join(servicetls.CheckFiles(changes, true), c.checkKubernetesAccess(ctx, changes.KubernetesClusters)); err != nil {
			return nil, err
		}
		callContext, cancel := context.WithTimeout(ctx, inventoryCallTimeout)
		change, err := rpc.ApplyInventory.Call(callContext, c.api, c.allNodes.GetPreferredAddress(), &rpc.ApplyInventoryRequest{Update: *update, DryRun: isDryRun})
		cancel()
		if err != nil {
			return nil, describeCallError(err)
		}
		if !change.IsBaseOutdated {
			return change, nil
		}
	}
	return nil, errors.New("other changes of the inventory keep intervening; repeat the command")
}

// GetInventoryStatus says which nodes have applied the current version.
func (c *Client) GetInventoryStatus(ctx context.Context) (*rpc.InventoryStatus, error) {
	status, err := callWithTimeout(ctx, inventoryCallTimeout, c.allNodes, rpc.GetInventoryStatus, &api.Empty{})
	if err != nil {
		return nil, describeCallError(err)
	}
	return status, nil
}

// WaitForInventory polls until every running node has version or a later one and no replica is joining. After
// inventoryWaitTimeout it returns the last status.
func (c *Client) WaitForInventory(ctx context.Context, version uint64) (status *rpc.InventoryStatus, isComplete bool, err error) {
	for deadline := time.Now().Add(inventoryWaitTimeout); err == nil && time.Now().Before(deadline); err = clock.Sleep(ctx, inventoryPollInterval) {
		status, err = c.GetInventoryStatus(ctx)
		if err != nil {
			return nil, false, err
		}
		if status.Version >= version && len(status.PendingNodes)+len(status.JoiningReplicas) == 0 {
			return status, true, nil
		}
	}
	return status, false, err
}
