package agent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/patroni"
	"siteshift.example/siteshift/internal/agent/postgres/adoption"
)

// patroniStepTimeout covers several of Patroni's cycles, and the expiry of a former leader's key.
const patroniStepTimeout = 2 * time.Minute

// planPatroniStop replaces adoption.PatroniProblem by whatever prevents a lasting stop of Patroni.
func (r *replica) planPatroniStop(ctx context.Context, inspection *api.Inspection) {
	controller := patroni.Controller{DataDirectory: r.placement.DataDirectory}
	if inspection.HasPatroni = !inspection.Management.IsAdopted() && controller.HasMember(); !inspection.HasPatroni {
		return
	}
	inspection.Problems = slices.DeleteFunc(slices.Clone(inspection.Problems), func(problem string) bool { return problem == adoption.PatroniProblem })
	if err := controller.CheckTakeover(); err != nil {
		inspection.Problems = append(inspection.Problems, err.Error())
	}
	if pid := controller.FindPID(); pid != 0 {
		inspection.Problems = append(inspection.Problems, engine.FindManagers(ctx, pid)...)
	}
}

func (a *agent) runPatroniStep(ctx context.Context, request *api.PatroniStepRequest) (*api.Empty, error) {
	return &api.Empty{}, a.changeReplica(ctx, request.Resource, func(ctx context.Context, r *replica) error { return r.runPatroniStep(ctx, request.Step) })
}

// runPatroniStep does nothing to an adopted replica.
func (r *replica) runPatroniStep(ctx context.Context, step api.PatroniStep) error {
	ctx, cancel := context.WithTimeout(ctx, patroniStepTimeout)
	defer cancel()
	controller := patroni.Controller{DataDirectory: r.placement.DataDirectory}
	switch startCommand := r.membership.getResource().PatroniStartCommand; {
	case r.management.Get().IsAdopted:
		return nil
	case step == api.PatroniPause || step == api.PatroniResume:
		return controller.SetPaused(ctx, step == api.PatroniPause)
	case step == api.PatroniStop:
		return controller.StopMember(ctx)
	case step == api.PatroniStart && len(startCommand) > 0:
		return r.startPatroni(ctx, &controller, startCommand)
	default:
		return fmt.Errorf("cannot run step %q with patroni_start_command %q", step, startCommand)
	}
}

// startPatroni skips a stopped standby. Without the detached primary, Patroni could promote an outdated server.
func (r *replica) startPatroni(ctx context.Context, controller *patroni.Controller, startCommand []string) error {
	switch inspection := r.inspectServer(ctx, nil); {
	case (inspection.DetachedPrimary == inspection.Agent) != (inspection.Server == api.ServerPrimary):
		return fmt.Errorf("found %s, but the detach has left the primary on %s; start Patroni manually", inspection.DescribeServer(), inspection.DetachedPrimary)
	case inspection.PID == 0:
		return nil
	default:
		return controller.StartMember(ctx, startCommand, inspection.Server == api.ServerPrimary)
	}
}
