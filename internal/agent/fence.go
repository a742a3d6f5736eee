package agent

import (
	"context"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/internal/agent/fence"
	"siteshift.example/siteshift/internal/ownership"
)

func (a *agent) keepWatchdog(ctx context.Context) {
	fence.KeepWatchdog(ctx, filepath.Join(a.config.StateDirectory, "fence.out"), a.buildFenceOrder)
}

func (a *agent) buildFenceOrder() (order fence.Order) {
	for _, r := range a.listAllReplicas() {
		s := r.supervisor
		s.mutex.Lock()
		goal := s.goal
		s.mutex.Unlock()
		if !r.binding.needsWatchdog() || goal.Mode != ownership.ModeLead && goal.Mode != ownership.ModeSeal {
			continue
		}
		if id := s.process.GetID(); id.PID != 0 {
			order.Primaries = append(order.Primaries, fence.Primary{Resource: r.resource, DataDirectory: r.placement.DataDirectory, Process: id, Epoch: goal.Epoch})
		}
	}
	if len(order.Primaries) == 0 {
		return order
	}
	inv := a.inventory.Get()
	order.AgentPID, order.AgentAddress, order.CredentialDirectory = os.Getpid(), a.config.API.Address, inv.GetCredentialDirectory(a.config.Name)
	order.ControlAddresses, order.ServerNames = a.store.addresses, map[string]string{}
	names := inv.MapServerNames(a.config.Site)
	for _, address := range order.ControlAddresses {
		order.ServerNames[address] = names[address]
	}
	return order
}
