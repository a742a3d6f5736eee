package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/control/external"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
)

// hookResults maps the sequence of each ended call to its failure, or to "".
type hookResults struct {
	mutex    sync.Mutex
	failures map[uint64]string
}

func (r *hookResults) copyResults() map[uint64]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.failures)
}

// runHooks makes each hook call that this term has stored, once, until ctx ends.
func (l *leader) runHooks(ctx context.Context) {
	cancels := map[uint64]context.CancelFunc{}
	for {
		current := l.views.GetLatest()
		machine := l.getMachine()
		calls := append(machine.ListHookCalls(current.State.Migration, l.termID), machine.ListExternalCalls(current.State.Migration, l.termID)...)
		calls = append(calls, machine.ListFenceCalls(current.State.Migration, l.termID)...)
		l.hooks.mutex.Lock()
		for sequence, cancel := range cancels {
			if slices.ContainsFunc(calls, func(call rollout.DueHookCall) bool { return call.Sequence == sequence }) {
				continue
			}
			// A call that has not ended continues after the state has moved to the other site, which waits it out.
			if _, hasEnded := l.hooks.failures[sequence]; hasEnded {
				cancel()
				delete(l.hooks.failures, sequence)
				delete(cancels, sequence)
			}
		}
		l.hooks.mutex.Unlock()
		for _, call := range calls {
			if cancels[call.Sequence] == nil {
				cancels[call.Sequence] = l.startHookCall(ctx, call)
			}
			if call.IsCancelled {
				cancels[call.Sequence]()
			}
		}
		if !wakeup.WaitForChange(ctx, time.Second, current.Superseded) {
			return
		}
	}
}

// startHookCall counts the timeout from when the call was stored. A leader that was paused since then
// therefore starts nothing while its successor repeats the call.
func (l *leader) startHookCall(ctx context.Context, call rollout.DueHookCall) context.CancelFunc {
	timeout := call.Deadline.Sub(l.clock.readTime())
	callContext, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no result within the timeout of %s", l.getHookTimeout(call, timeout)))
	l.tasks.Go(func() {
		failure := ""
		if err := l.executeHook(callContext, call.HookCall); err != nil {
			failure = err.Error()
		}
		if ctx.Err() != nil {
			return // The term has ended, and the next leader repeats the call.
		}
		l.hooks.mutex.Lock()
		defer l.hooks.mutex.Unlock()
		l.hooks.failures[call.Sequence] = failure
		l.callEnded.NotifyAll()
	})
	return cancel
}

// getHookTimeout returns the configured timeout of a batch's hook. That of an external resource's also depends on the time left for the hold.
func (l *leader) getHookTimeout(call rollout.DueHookCall, timeLeft time.Duration) time.Duration {
	if call.From != "" {
		return timeLeft.Round(100 * time.Millisecond)
	}
	hook, _ := l.getInventory().FindHook(call.Hook)
	return hook.GetTimeout()
}

func (l *leader) executeHook(ctx context.Context, call rollout.HookCall) error {
	if call.Resource != "" {
		return external.ExecuteResourceHook(ctx, l.getInventory(), call)
	}
	if fence := l.getInventory().SiteFence; call.From != "" && fence != nil {
		return external.ExecuteAction(ctx, fence.Action, call)
	}
	hook, found := l.getInventory().FindHook(call.Hook)
	action := &hook.Run
	if call.IsUndo {
		action = hook.Undo
	}
	if !found || action == nil {
		return errors.New("it was removed from the inventory")
	}
	return external.ExecuteAction(ctx, *action, call)
}
