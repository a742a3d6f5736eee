package agent

import (
	"context"
	"math/rand/v2"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

var _ engine.AbsenceScheduler = upstream{}

// AwaitAbsence implements engine.AbsenceScheduler.
func (u upstream) AwaitAbsence(ctx context.Context) error {
	replacePhase := func(expected, next ownership.RestartPhase) (isReplaced bool) {
		u.supervisor.updateReport(u.goal, func(report *supervision.Report) {
			if isReplaced = report.Restart == expected; isReplaced {
				report.Restart = next
			}
		})
		return isReplaced
	}
	for {
		if u.supervisor.getReport().IsStreaming && u.CanBeAbsent() && replacePhase("", ownership.RestartRunning) {
			if clock.Sleep(ctx, ownership.LeaseDuration) == nil && u.CanBeAbsent() {
				return nil
			}
			replacePhase(ownership.RestartRunning, "")
		}
		// The jitter separates two standbys that have announced together.
		if err := clock.Sleep(ctx, rand.N(ownership.LeaseDuration)); err != nil {
			return err
		}
	}
}

// CanBeAbsent implements engine.AbsenceScheduler.
func (u upstream) CanBeAbsent() bool {
	r, err := u.supervisor.agent.findReplica(u.supervisor.resource)
	return err == nil && r.canBeAbsent()
}

func (r *replica) canBeAbsent() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node.CanBeAbsent()
}
