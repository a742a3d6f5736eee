package control

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
)

// leaderPollInterval is the period of the leadership check.
const leaderPollInterval = 25 * time.Millisecond

// leader is one term of a node as the leader of its site.
type leader struct {
	*node
	startedAt   time.Time
	peer        atomic.Pointer[peerSite]
	peerChanged wakeup.Signal
	calls       *callTable
	drift       atomic.Pointer[rollout.DriftResult]
	queries     atomic.Pointer[rollout.QueryResults]
	health      atomic.Pointer[rollout.Health]
	termID      string
	hooks       hookResults
	callEnded   wakeup.Signal
	tasks       sync.WaitGroup
	// hasFinalizedReplica is the result of pollFinalization.
	hasFinalizedReplica atomic.Bool
}

// runWhileLeader runs the leader's tasks whenever the node is the leader, until ctx ends.
func (n *node) runWhileLeader(ctx context.Context) error {
	for wakeup.WaitForChange(ctx, leaderPollInterval) {
		if n.store.IsLeader() {
			n.runTerm(ctx)
		}
	}
	return nil
}

func (n *node) runTerm(ctx context.Context) {
	slog.Info("leading the site")
	l := &leader{node: n, startedAt: n.clock.readTime(), calls: newCallTable(), termID: rand.Text()}
	l.hooks.failures = map[uint64]string{}
	l.drift.Store(&rollout.DriftResult{})
	l.queries.Store(&rollout.QueryResults{})
	l.health.Store(&rollout.Health{})
	defer l.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, task := range []func(context.Context){
		l.followPeer, l.storePeerRecords, l.driveRollout, l.raiseFences, l.answerDriftChecks, l.publishInstances, l.publishEndpoints,
		l.correctAffinity, l.watchFinalization,
		l.pollHealth, l.evaluateQueries, l.writeAuditLog, l.runHooks, l.monitorReversibility, l.recordLatencies, l.mirrorInventory, l.admitReplicas,
		l.deliverNotifications, l.takeOverRecords,
	} {
		l.tasks.Go(func() { task(ctx) })
	}
	for n.store.IsLeader() {
		if !wakeup.WaitForChange(ctx, leaderPollInterval) {
			return
		}
	}
}
