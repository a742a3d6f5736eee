package agent

import (
	"context"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// freezeReplica reports the end of the log, and then answers each ownership.Output.PeerTails until ctx ends.
func (s *supervisor) freezeReplica(ctx context.Context, goal ownership.Goal) error {
	matcher, canMatch := s.engine.(engine.LogMatcher)
	if err := s.reportMeasurement(ctx, goal, s.engine.Freeze); err != nil || !canMatch {
		return err
	}
	for {
		s.mutex.Lock()
		tails, answered := s.peerTails, s.report.Comparison.Tails
		s.mutex.Unlock()
		if tails != answered && tails != (ownership.PeerTails{}) {
			comparison, err := matcher.CompareLog(ctx, tails)
			if err != nil {
				return err
			}
			s.updateReport(goal, func(report *supervision.Report) { report.Comparison = comparison })
		}
		select {
		case <-s.peerTailsChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// CompareLogs implements engine.LogSource.
func (u upstream) CompareLogs(ctx context.Context, tail domain.LogTail) (*api.LogComparison, error) {
	return callPeer(ctx, u.supervisor.agent, u.goal.Upstream, rpc.CompareLogs, &api.LogComparison{Resource: u.supervisor.resource, Tail: tail})
}
