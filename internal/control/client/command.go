package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
	// A command is reported as incomplete, and continues in the cluster, after these times.
	linkDownTimeout = 3 * time.Second
	unroutedTimeout = 5 * time.Second
	stallTimeout    = 20 * time.Second
	silenceTimeout  = 25 * time.Second
)

// poll is one answer, or one failure, of the address group with the given index.
type poll struct {
	groupIndex int
	progress   *api.Progress
	err        error
}

func (p poll) isHarmful() bool { return p.err == nil && p.progress.Result.IsHarmful }

// RunCommand submits command and follows it to its result, passing each new event to onEvent, which
// may be nil. A result that is not api.CommandDone comes with a nil error. If ctx ends, the command
// continues in the cluster, and the result is api.CommandIncomplete.
func (c *Client) RunCommand(ctx context.Context, command api.Command, onEvent func(api.Event)) (api.CommandResult, error) {
	return c.FollowCommand(ctx, command, onEvent, func(string) {})
}

// FollowCommand is RunCommand that also passes what the command waits for to onBlocker, after each
// answer of a site that has accepted it.
func (c *Client) FollowCommand(ctx context.Context, command api.Command, onEvent func(api.Event), onBlocker func(string)) (api.CommandResult, error) {
	command.ID = cmp.Or(command.ID, rand.Text())
	groups := []*AddressGroup{c.allNodes}
	switch {
	case command.Kind == api.CommandRollback:
		groups = slices.Collect(maps.Values(c.siteNodes))
	case command.Kind == api.CommandTakeover && c.findSurvivor(command.Site) != nil:
		groups = []*AddressGroup{c.findSurvivor(command.Site)}
	case command.Force && c.siteNodes[command.Site] != nil:
		groups = []*AddressGroup{c.siteNodes[command.Site]}
	}
	var pollers sync.WaitGroup
	defer pollers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	polls, accepted := make(chan poll), make(chan struct{})
	markAccepted := sync.OnceFunc(func() { close(accepted) })
	for index, group := range groups {
		pollers.Go(func() { pollCommand(ctx, command, group, index, polls, accepted) })
	}
	tracker := newCommandTracker(len(groups), onEvent)
	for {
		select {
		case <-ctx.Done():
			result := tracker.combineProgress().Result
			result.Kind = command.Kind
			return markIncomplete(result, "detached from the command, which continues", "repeat the command to reattach"), nil
		case next := <-polls:
			if result, isFinal, err := tracker.applyPoll(next, time.Now()); isFinal {
				return result, err
			}
			if next.err == nil && !next.isHarmful() {
				markAccepted()
				onBlocker(tracker.combineProgress().Blocker)
			}
		}
	}
}

// pollCommand submits command to group until that succeeds, then polls it until ctx ends. accepted is closed once any group has accepted it.
func pollCommand(ctx context.Context, command api.Command, group *AddressGroup, groupIndex int, polls chan<- poll, accepted <-chan struct{}) {
	request := api.GetProgressRequest{CommandID: command.ID}
	for isSubmitted, startedAt, age := false, time.Now(), time.Duration(0); ; age = time.Since(startedAt) {
		next := poll{groupIndex: groupIndex}
		if isSubmitted {
			// A hedged call may still encode its request after another has been answered.
			next.progress, next.err = callWithTimeout(ctx, callTimeout, group, rpc.GetProgress, new(request))
		} else {
			next.progress, next.err = callWithTimeout(ctx, callTimeout, group, rpc.SubmitCommand, &api.SubmitCommandRequest{Command: command, Age: age})
		}
		delay := retryDelay
		if next.err == nil {
			isSubmitted, delay = true, min(minPollInterval+time.Since(startedAt)/100, maxPollInterval)
			for _, event := range next.progress.Events {
				request.AfterSequence = event.Sequence
			}
		}
		select {
		case polls <- next:
		case <-ctx.Done():
		}
		// A site does not store a rollback that it has declined as harmful.
		if next.isHarmful() && !command.IsAcceptedElsewhere {
			select {
			case <-accepted:
				command.IsAcceptedElsewhere, isSubmitted = true, false
				continue
			case <-ctx.Done():
			}
		}
		if next.isHarmful() || clock.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// commandTracker decides when the answers about one command amount to a result.
type commandTracker struct {
	// harmfulResult is that of a site that has declined a rollback as harmful. latest omits it.
	harmfulResult *api.CommandResult
	// isPolled, latest and answeredAt have an entry for each address group.
	isPolled     []bool
	latest       []*api.Progress
	answeredAt   []time.Time
	startedAt    time.Time
	onEvent      func(api.Event)
	lastSequence uint64
	// Each of these is the start of a condition that has held ever since, or zero.
	stalledSince, linkDownSince, finishedSince time.Time
}

func newCommandTracker(groupCount int, onEvent func(api.Event)) *commandTracker {
	return &commandTracker{
		isPolled: make([]bool, groupCount), latest: make([]*api.Progress, groupCount), answeredAt: make([]time.Time, groupCount),
		startedAt: time.Now(), onEvent: onEvent,
	}
}

func (t *commandTracker) applyPoll(next poll, now time.Time) (result api.CommandResult, isFinal bool, err error) {
	t.isPolled[next.groupIndex] = true
	if next.isHarmful() {
		t.harmfulResult = &next.progress.Result
	} else if next.err == nil {
		t.latest[next.groupIndex], t.answeredAt[next.groupIndex] = next.progress, now
		for _, event := range next.progress.Events {
			if event.Sequence > t.lastSequence && t.onEvent != nil {
				t.onEvent(event)
			}
			t.lastSequence = max(t.lastSequence, event.Sequence)
		}
	}
	progress, answeredAt := t.combineProgress(), slices.MaxFunc(t.answeredAt, time.Time.Compare)
	result = progress.Result
	switch {
	case t.harmfulResult != nil && answeredAt.IsZero():
		// Nothing has changed only if the other site has not accepted the rollback either.
		return *t.harmfulResult, !slices.Contains(t.isPolled, false), nil
	case next.err != nil && (isPermanent(next.err) || answeredAt.IsZero() && now.Sub(t.startedAt) > connectTimeout):
		return result, true, describeCallError(next.err)
	case next.err != nil && !answeredAt.IsZero() && now.Sub(answeredAt) > silenceTimeout:
		return markIncomplete(result, describeCallError(next.err).Error(),
			"restore the control nodes, which resume the command, and repeat it to reattach"), true, nil
	case result.HasUnrestoredRouting():
		return result.MarkUnrestored(), measureCondition(&t.finishedSince, true, now) > unroutedTimeout, nil
	case result.Outcome != "":
		return result, true, nil
	}
	stalledFor := measureCondition(&t.stalledSince, progress.IsStalled, now)
	linkDownFor := measureCondition(&t.linkDownSince, progress.IsStalled && !progress.IsLinkUp, now)
	return markIncomplete(result, progress.Blocker, result.NextAction), stalledFor > stallTimeout || linkDownFor > linkDownTimeout, nil
}

// combineProgress prefers a final result, then the home site's progress unless that site has fallen
// silent. A site counts as routed if either answer says so.
func (t *commandTracker) combineProgress() api.Progress {
	var combined api.Progress
	bestRank, newestAnswerAt := -1, slices.MaxFunc(t.answeredAt, time.Time.Compare)
	for index, progress := range t.latest {
		rank := 0
		switch {
		case progress == nil:
			continue
		case progress.Result.Outcome != "":
			rank = 3
		case newestAnswerAt.Sub(t.answeredAt[index]) > linkDownTimeout:
		case progress.IsHome:
			rank = 2
		default:
			rank = 1
		}
		if rank > bestRank {
			combined, bestRank = *progress, rank
		}
	}
	combined.Result.UnroutedSites = slices.DeleteFunc(slices.Clone(combined.Result.UnroutedSites), func(site domain.Site) bool {
		return slices.ContainsFunc(t.latest, func(progress *api.Progress) bool {
			return progress != nil && !slices.Contains(progress.Result.UnroutedSites, site)
		})
	})
	return combined
}

// measureCondition returns for how long a condition has been true, and keeps its start in since.
func measureCondition(since *time.Time, isTrue bool, now time.Time) time.Duration {
	if !isTrue {
		*since = time.Time{}
		return 0
	}
	if since.IsZero() {
		*since = now
	}
	return now.Sub(*since)
}

func markIncomplete(result api.CommandResult, reason, nextAction string) api.CommandResult {
	result.Outcome, result.Reason, result.NextAction = api.CommandIncomplete, reason, nextAction
	return result
}
