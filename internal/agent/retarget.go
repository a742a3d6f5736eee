package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	overduePollInterval = 100 * time.Millisecond
	// comparisonInterval separates two comparisons, and leaves the other site the time to comply.
	comparisonInterval = time.Second
	// A target is slow if trialCount trials take it minSlowDuration, and slowRatio times as long as another replica.
	trialCount      = 3
	minSlowDuration = 400 * time.Millisecond
	slowRatio       = 3
)

// replaceSlowTarget runs for the lifetime of a handoff. See journal/preparation-tail.md.
func (r *replica) replaceSlowTarget(ctx context.Context) {
	var requested []string
	for clock.Sleep(ctx, overduePollInterval) == nil {
		r.mutex.Lock()
		target, candidates := r.node.FindOverdueTarget(), slices.Clone(r.nodeConfig.RemotePeers)
		r.mutex.Unlock()
		if target == "" {
			continue
		}
		candidates = slices.DeleteFunc(candidates, func(name string) bool { return name == target || slices.Contains(requested, name) })
		if len(candidates) == 0 {
			return
		}
		if successor := findFasterReplica(ctx, target, candidates, r.runTrial); successor != "" {
			r.logger.Info("asking the other site for another target", "slow_target", target, "successor", successor)
			requested = append(requested, successor)
			r.updateNode(func(node *ownership.Node, _ time.Duration) {
				node.RequestTargetChange(ownership.TargetChange{SlowTarget: target, Successor: successor})
			})
		}
		_ = clock.Sleep(ctx, comparisonInterval) // The loop's condition checks ctx.
	}
}

// findFasterReplica gives all replicas the same work at the same time, so that a slow link, a slow source or a site that is
// evenly loaded changes nothing. It returns the first of candidates to finish if target is slow, and otherwise "".
func findFasterReplica(ctx context.Context, target string, candidates []string, runTrial func(ctx context.Context, agent string) error) (fastest string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, finished := time.Now(), make(chan string, len(candidates)+1)
	for _, agent := range append([]string{target}, candidates...) {
		go func() {
			for range trialCount {
				if runTrial(ctx, agent) != nil {
					return
				}
			}
			finished <- agent
		}()
	}
	var timeout <-chan time.Time
	for {
		select {
		case agent := <-finished:
			if agent == target {
				return ""
			} else if fastest == "" {
				fastest, timeout = agent, time.After(time.Until(startedAt.Add(max(minSlowDuration, slowRatio*time.Since(startedAt)))))
			}
		case <-timeout:
			return fastest
		case <-ctx.Done():
			return ""
		}
	}
}

// runTrial makes agent flush its disks and, for a PostgreSQL, run some queries and start a server process.
func (r *replica) runTrial(ctx context.Context, agent string) error {
	var calls errgroup.Group
	if _, isPostgres := r.binding.(postgresBinding); isPostgres {
		calls.Go(func() error {
			profile, err := callPeer(ctx, r.agent, agent, rpc.ReadProfile, &api.ProfileRequest{Resource: r.resource})
			if err == nil && profile.Configuration == nil {
				return errors.New("its server has not reported its configuration")
			}
			return err
		})
	}
	calls.Go(func() error {
		_, err := callPeer(ctx, r.agent, agent, rpc.ReadHostLoad, &api.StallRequest{Resource: r.resource})
		return err
	})
	return calls.Wait()
}
