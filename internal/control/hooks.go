package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/processgroup"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// maxHookOutputSize is the end of a failed command's stderr that its error quotes.
	maxHookOutputSize = 200
	// outputTimeout limits the wait for descendants that keep a command's stderr open.
	outputTimeout = 100 * time.Millisecond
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
	isStarted := map[uint64]bool{}
	for {
		current := l.views.latest.Load()
		calls := l.machine.ListHookCalls(current.state.Migration, l.termID)
		l.hooks.mutex.Lock()
		maps.DeleteFunc(l.hooks.failures, func(sequence uint64, _ string) bool {
			isApplied := !slices.ContainsFunc(calls, func(call rollout.DueHookCall) bool { return call.Sequence == sequence })
			isStarted[sequence] = !isApplied
			return isApplied
		})
		l.hooks.mutex.Unlock()
		maps.DeleteFunc(isStarted, func(_ uint64, isStarted bool) bool { return !isStarted })
		for _, call := range calls {
			if !isStarted[call.Sequence] {
				isStarted[call.Sequence] = true
				l.tasks.Go(func() { l.makeHookCall(ctx, call) })
			}
		}
		if !waitForChange(ctx, time.Second, current.superseded) {
			return
		}
	}
}

// makeHookCall counts the timeout from when the call was stored. A leader that was paused since then
// therefore starts nothing while its successor repeats the call.
func (l *leader) makeHookCall(ctx context.Context, call rollout.DueHookCall) {
	hook, _ := l.inv.FindHook(call.Hook)
	action := &hook.Run
	if call.IsUndo {
		action = hook.Undo
	}
	callContext, cancel := context.WithTimeoutCause(ctx, call.Deadline.Sub(l.clock.readTime()), fmt.Errorf("no result within the timeout of %s", hook.GetTimeout()))
	defer cancel()
	failure := ""
	if err := executeAction(callContext, *action, call.HookCall); err != nil {
		failure = err.Error()
	}
	if ctx.Err() != nil {
		return // The term has ended, and the next leader repeats the call.
	}
	l.hooks.mutex.Lock()
	defer l.hooks.mutex.Unlock()
	l.hooks.failures[call.Sequence] = failure
	l.callEnded.notifyAll()
}

func executeAction(ctx context.Context, action inventory.Action, call rollout.HookCall) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if action.URL == "" {
		return runHookCommand(ctx, action.Command, call)
	}
	body, err := json.Marshal(call)
	if err != nil {
		return err
	}
	_, err = postRequest(ctx, action.URL, action.TokenFile, http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {call.IdempotencyKey}}, body)
	return err
}

func runHookCommand(ctx context.Context, arguments []string, call rollout.HookCall) error {
	var stderr tailBuffer
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr, command.WaitDelay = &stderr, outputTimeout
	command.Env = append(os.Environ(),
		"SITESHIFT_HOOK="+call.Hook, "SITESHIFT_BATCH="+call.Batch, "SITESHIFT_STAGE="+call.Stage, "SITESHIFT_IDEMPOTENCY_KEY="+call.IdempotencyKey,
		fmt.Sprint("SITESHIFT_WEIGHT=", call.Weight), fmt.Sprint("SITESHIFT_UNDO=", call.IsUndo), fmt.Sprint("SITESHIFT_SEQUENCE=", call.Sequence),
	)
	group, err := processgroup.Start(command)
	if err != nil {
		return err
	}
	select {
	case <-group.Exited:
		err = group.Release()
	case <-ctx.Done():
		_ = group.Kill() // The cause explains the kill.
		err = context.Cause(ctx)
	}
	if output := strings.Join(strings.Fields(strings.ToValidUTF8(string(stderr), "")), " "); err != nil && output != "" {
		return errors.New(err.Error() + ": " + output)
	}
	return err
}

// tailBuffer keeps the last maxHookOutputSize bytes that are written to it.
type tailBuffer []byte

func (b *tailBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	*b = (*b)[max(0, len(*b)-maxHookOutputSize):]
	return len(data), nil
}
