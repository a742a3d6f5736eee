package control

import (
	"context"
	"log/slog"
	"runtime/debug"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/intake"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// listenRetryInterval separates the attempts to bind an OTLP address.
	listenRetryInterval = 5 * time.Second
	// A drift check reads up to driftSampleByteCount of spans from each node that answers in time.
	driftSampleByteCount = 4 << 20
	driftGatherTimeout   = 2 * time.Second
)

// receiveTraces serves OTLP at address until ctx ends. No failure of it stops the node.
func receiveTraces(ctx context.Context, receiver *intake.Receiver, address string, credential *identity.Identity, hostNames []string) {
	for {
		listener, err := tcplistener.Listen("tcp", address)
		if err == nil {
			err = receiver.Serve(ctx, link.AcceptPeers(listener, credential, link.Policy{Roles: []identity.Role{identity.RoleExporter}, HostNames: hostNames}))
		}
		if err != nil {
			slog.Error("the OTLP receiver is not serving", "address", address, "error", err)
		}
		if !wakeup.WaitForChange(ctx, listenRetryInterval) {
			return
		}
	}
}

// answerDriftChecks gives the state machine the result of each drift check, until ctx ends.
func (l *leader) answerDriftChecks(ctx context.Context) {
	for {
		current := l.views.GetLatest()
		if check, found := l.getMachine().GetDriftCheck(current.State); found && check.ID != l.drift.Load().ID {
			l.drift.Store(new(l.checkDrift(ctx, check)))
			l.callEnded.NotifyAll()
		}
		if !wakeup.WaitForChange(ctx, time.Second, current.Superseded) {
			return
		}
	}
}

func (l *leader) checkDrift(ctx context.Context, check rollout.DriftCheck) (result rollout.DriftResult) {
	// Spans come from outside the cluster, so a bug that they trigger must not stop the leader.
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the drift check panicked", "cause", cause, "stack", string(debug.Stack()))
			result = rollout.DriftResult{ID: check.ID, Warnings: []string{"drift was not checked: the check failed; see the log of " + l.self.Name}}
		}
	}()
	return l.gatherRecentTraffic(ctx).FindDrift(l.getInventory(), check)
}

func (n *node) gatherRecentTraffic(ctx context.Context) *intake.Sample {
	return n.gatherTraffic(ctx, 0)
}

// gatherTraffic reads the whole trace window if maxAge is 0.
func (n *node) gatherTraffic(ctx context.Context, maxAge time.Duration) *intake.Sample {
	var addresses []string
	for _, control := range n.getInventory().Controls {
		addresses = append(addresses, control.API.GetAddresses(n.self.Site, control.Site)[0])
	}
	ctx, cancel := context.WithTimeout(ctx, driftGatherTimeout)
	defer cancel()
	return intake.GatherSample(ctx, n.client, addresses, api.ReadTrafficRequest{MaxByteCount: driftSampleByteCount, MaxAge: maxAge})
}
