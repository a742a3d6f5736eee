package labtest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const statusTimeout = 10 * time.Second

// checkControlViews returns an error while a control node reports a fault that the lab no longer has: a cut link, or
// a node or an instance that is down. It checks nothing while the link is cut or a control node is not running.
func (l *Lab) checkControlViews(ctx context.Context) error {
	labStatus, err := l.GetStatus(ctx)
	if err != nil {
		return err
	}
	isRunning := map[string]bool{}
	var controls []lab.Process
	for _, process := range labStatus.Processes {
		isRunning[process.Name] = process.PID != 0 && !process.Paused
		if process.Role == lab.RoleControl {
			controls = append(controls, process)
		}
	}
	if labStatus.Link == nil || len(labStatus.Link.Cuts) > 0 || slices.ContainsFunc(controls, func(control lab.Process) bool { return !isRunning[control.Name] }) {
		return nil
	}
	client, err := l.NewAPIClient(lab.AdminName)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for _, control := range controls {
		// IsForwarded makes the node answer from its own view.
		status, err := rpc.GetStatus.Call(ctx, client, control.Address, &api.GetStatusRequest{IsForwarded: true})
		if err != nil {
			return fmt.Errorf("status of %s: %w", control.Name, err)
		}
		if status.IsFinalized {
			return nil
		}
		runningNames := slices.DeleteFunc(listDownProcesses(status, labStatus.Processes), func(name string) bool { return !isRunning[name] })
		if !status.IsLinkUp || len(runningNames) > 0 {
			return fmt.Errorf("%s reports link_up %t, and the running processes %v as down", control.Name, status.IsLinkUp, runningNames)
		}
	}
	return nil
}

// listDownProcesses returns the lab's names of the nodes and instances that status reports as down.
func listDownProcesses(status *api.Status, processes []lab.Process) []string {
	names := slices.Clone(status.UnavailableControls)
	for _, site := range status.Sites {
		names = append(names, site.DownProxies...)
		for _, service := range site.UnhealthyServices {
			names = append(names, fmt.Sprintf("%s-%s", site.Name, service.Name))
		}
	}
	// An agent also counts as unreachable for a resource that its inventory lacks.
	for _, resource := range status.Resources {
		for _, process := range processes {
			if process.Resource == resource.Name && slices.Contains(resource.UnreachableAgents, process.Agent) {
				names = append(names, process.Agent)
			}
		}
	}
	return names
}
