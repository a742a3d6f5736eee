package rollout

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// lostCallMargin is added to a hook's timeout to wait out a call of a former leader.
	lostCallMargin = 2 * time.Second
	// The delay before another attempt to undo grows by a second each time, up to maxUndoDelay.
	maxUndoDelay = time.Minute
	// maxLoggedUndoFailures bounds the audit log.
	maxLoggedUndoFailures = 3
)

// HookState is the state of one batch's hooks. At most one call of a batch runs at a time.
type HookState struct {
	// Applied holds the hooks that may have an effect, oldest first.
	Applied []AppliedHook `json:"applied"`
	// Call is stored before it starts.
	Call HookCall `json:"call,omitzero"`
	// TermID is the leader's term that Deadline belongs to. Deadline ends Call, or delays the next undo.
	TermID   string    `json:"term_id"`
	Deadline time.Time `json:"deadline"`
	// IsCallLost is set if a former leader started Call.
	IsCallLost bool `json:"is_call_lost,omitempty"`
	// UndoFailureCount counts the consecutive failures of an undo, and UndoFailure is the last.
	UndoFailureCount int    `json:"undo_failure_count,omitempty"`
	UndoFailure      string `json:"undo_failure,omitempty"`
}

// AppliedHook is a hook that has been started and not undone.
type AppliedHook struct {
	Name string `json:"name"`
	// IsDone is set once the run has succeeded, until the undo starts.
	IsDone    bool `json:"is_done,omitempty"`
	IsUndoing bool `json:"is_undoing,omitempty"`
	// Key is the HookCall.IdempotencyKey of the run or of the undo.
	Key string `json:"key"`
}

// HookCall is one attempt to run or undo a hook. It is also the body of a webhook's request.
type HookCall struct {
	Hook   string        `json:"hook"`
	Batch  string        `json:"batch"`
	Stage  string        `json:"stage"`
	Weight domain.Weight `json:"weight"`
	IsUndo bool          `json:"undo"`
	// Sequence is higher in each later call, and IdempotencyKey is the same in a repeated one.
	Sequence       uint64 `json:"sequence"`
	IdempotencyKey string `json:"idempotency_key"`
	// Resource is set for a hook of an external resource, which moves From one site To the other. It then has Epoch.
	Resource string       `json:"resource,omitempty"`
	From     domain.Site  `json:"from,omitempty"`
	To       domain.Site  `json:"to,omitempty"`
	Epoch    domain.Epoch `json:"epoch,omitempty"`
}

// DueHookCall is a call that the caller must make once, and end at Deadline.
type DueHookCall struct {
	HookCall
	Deadline time.Time
	// IsCancelled is set once neither the weight nor an advance needs the run of a command, which the caller then kills. A webhook
	// is never cancelled, since its undo could overtake it at the receiver.
	IsCancelled bool
}

// ListHookCalls returns the stored calls that the leader of termID has to make.
func (m Machine) ListHookCalls(state State, termID string) (calls []DueHookCall) {
	for _, hooks := range state.Hooks {
		if hooks.Call.Hook != "" && hooks.TermID == termID && !hooks.IsCallLost && m.GetHomeSite(state) == m.Site {
			hook, _ := m.Inventory.FindHook(hooks.Call.Hook)
			operation := state.findBatchOperation(hooks.Call.Batch)
			isNeeded := hooks.Call.IsUndo || operation != nil && operation.Phase == PhaseHooks ||
				m.isWithinLevel(hook, m.getHookLevel(state.Batches[hooks.Call.Batch].Weight))
			calls = append(calls, DueHookCall{HookCall: hooks.Call, Deadline: hooks.Deadline, IsCancelled: !isNeeded && hook.Run.URL == ""})
		}
	}
	return calls
}

// getHookLevel returns the number of hook stages that a batch at weight has passed.
func (m Machine) getHookLevel(weight domain.Weight) int { return 2 * m.countReachedStages(weight) }

func (m Machine) isWithinLevel(hook inventory.Hook, level int) bool {
	return slices.Index(m.Inventory.ListHookStages(), hook.Stage) < level
}

// findDueHook returns the first hook of a batch, up to level, whose run has not succeeded.
func (c *change) findDueHook(batchName string, level int) (due inventory.Hook, found bool) {
	hookStages := c.Inventory.ListHookStages()
	for _, stage := range hookStages[:min(level, len(hookStages))] {
		for _, hook := range c.Inventory.Hooks {
			if hook.Stage == stage && (hook.Member == "" || c.findBatchOf(hook.Member) == batchName) &&
				!slices.ContainsFunc(c.state.Hooks[batchName].Applied, func(applied AppliedHook) bool { return applied.Name == hook.Name && applied.IsDone }) {
				return hook, true
			}
		}
	}
	return due, false
}

// enterHooksIfDue makes an advance wait for its hooks up to level, unless all have run.
func (c *change) enterHooksIfDue(operation *Operation, level int) bool {
	operation.HookLevel = max(operation.HookLevel, level)
	_, isDue := c.findDueHook(operation.Command.Batch, level)
	if isDue {
		c.enterPhase(operation, PhaseHooks)
	}
	return isDue
}

func (c *change) stepHooksPhase(operation *Operation) {
	if hook, isDue := c.findDueHook(operation.Command.Batch, operation.HookLevel); isDue {
		c.reportWait(operation, fmt.Sprintf("hook %s has not finished", hook.Name))
		return
	}
	c.startNextStage(operation)
}

// findBatchOperation returns the running advance or rollback of a batch, or nil.
func (s State) findBatchOperation(batchName string) *Operation {
	for _, operation := range s.listRunning() {
		if operation.Command.Batch == batchName && !operation.Command.DryRun {
			return operation
		}
	}
	return nil
}

// findDueUndo returns the index of the last applied hook that the batch no longer needs, or -1.
func (c *change) findDueUndo(batchName string) int {
	level, advanceLevel := c.getHookLevel(c.state.Batches[batchName].Weight), 0
	if operation := c.state.findBatchOperation(batchName); operation != nil && operation.Phase != PhaseReturn {
		advanceLevel = operation.HookLevel
	}
	for index, applied := range slices.Backward(c.state.Hooks[batchName].Applied) {
		hook, found := c.Inventory.FindHook(applied.Name)
		if !found || !c.isWithinLevel(hook, advanceLevel) && (!applied.IsDone || !c.isWithinLevel(hook, level)) {
			return index
		}
	}
	return -1
}

// endHookCalls applies the results of the calls that have ended.
func (c *change) endHookCalls() {
	for _, name := range slices.Sorted(maps.Keys(c.state.Hooks)) {
		hooks := c.state.Hooks[name]
		failure, hasResult := c.HookResults[hooks.Call.Sequence]
		switch hook, _ := c.Inventory.FindHook(hooks.Call.Hook); {
		case hooks.TermID != c.TermID && hooks.Call.Hook != "":
			hooks.TermID, hooks.IsCallLost, hooks.Deadline = c.TermID, true, c.Now.Add(hook.GetTimeout()+lostCallMargin)
			c.logEvent(c.state.findBatchOperation(name), "a former leader started hook %s; waiting %s for that call to end", hook.Name, hook.GetTimeout())
		case hooks.TermID != c.TermID && hooks.UndoFailureCount > 0:
			hooks.TermID, hooks.Deadline = c.TermID, c.Now
		case hooks.IsCallLost && !c.Now.Before(hooks.Deadline):
			hooks.Call, hooks.IsCallLost = HookCall{}, false
		case hooks.Call.Hook != "" && !hooks.IsCallLost && hasResult:
			c.applyHookResult(&hooks, fmt.Sprintf("%.*s", maxReasonLength, failure))
		}
		c.storeHookState(name, hooks)
	}
}

func (c *change) applyHookResult(hooks *HookState, failure string) {
	call, operation := hooks.Call, c.state.findBatchOperation(hooks.Call.Batch)
	hooks.Call, hooks.Deadline, hooks.Applied = HookCall{}, c.Now, slices.Clone(hooks.Applied)
	index := slices.IndexFunc(hooks.Applied, func(applied AppliedHook) bool { return applied.Name == call.Hook })
	switch {
	case failure == "" && call.IsUndo:
		hooks.Applied, hooks.UndoFailureCount, hooks.UndoFailure = slices.Delete(hooks.Applied, index, index+1), 0, ""
		c.logEvent(operation, "undid hook %s of batch %s", call.Hook, call.Batch)
	case failure == "":
		hooks.Applied[index].IsDone = true
		c.logEvent(operation, "ran hook %s of batch %s", call.Hook, call.Batch)
	case call.IsUndo:
		hooks.UndoFailureCount, hooks.UndoFailure = hooks.UndoFailureCount+1, fmt.Sprintf("the undo of hook %s failed and is being retried: %s", call.Hook, failure)
		hooks.Deadline = c.Now.Add(min(time.Duration(hooks.UndoFailureCount)*time.Second, maxUndoDelay))
		if hooks.UndoFailureCount <= maxLoggedUndoFailures {
			c.logEvent(operation, "%s", hooks.UndoFailure)
		}
	case operation != nil && operation.Phase == PhaseHooks && operation.HookSequence == call.Sequence:
		c.startUndo(operation, fmt.Sprintf("hook %s failed: %s", call.Hook, failure))
	}
}

// startHookCalls gives each idle batch its next call. An undo goes first, unless it keeps failing.
func (c *change) startHookCalls() {
	names := slices.Sorted(maps.Keys(c.state.Hooks))
	advances := map[string]*Operation{}
	for _, running := range c.state.listRunning() {
		if name := running.Command.Batch; running.Phase == PhaseHooks {
			if advances[name] = running; !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		advance := advances[name]
		hooks := c.state.Hooks[name]
		if hooks.Call.Hook != "" || !c.state.isConfirmed(name) {
			continue
		}
		hooks.Applied = slices.Clone(hooks.Applied)
		switch undoIndex := c.findDueUndo(name); {
		case advance != nil && (undoIndex < 0 || hooks.UndoFailureCount > 0):
			hook, _ := c.findDueHook(name, advance.HookLevel)
			c.startHookCall(&hooks, name, hook, false)
			advance.HookSequence, advance.HasEffect = hooks.Call.Sequence, true
		case undoIndex < 0:
			hooks.UndoFailureCount, hooks.UndoFailure = 0, ""
		case hooks.UndoFailureCount == 0 || !c.Now.Before(hooks.Deadline):
			if hook, _ := c.Inventory.FindHook(hooks.Applied[undoIndex].Name); hook.Undo != nil {
				c.startHookCall(&hooks, name, hook, true)
			} else {
				hooks.Applied = slices.Delete(hooks.Applied, undoIndex, undoIndex+1)
			}
		}
		c.storeHookState(name, hooks)
	}
}

func (c *change) startHookCall(hooks *HookState, batchName string, hook inventory.Hook, isUndo bool) {
	c.state.HookSequence++
	index := slices.IndexFunc(hooks.Applied, func(applied AppliedHook) bool { return applied.Name == hook.Name })
	if index < 0 {
		index, hooks.Applied = len(hooks.Applied), append(hooks.Applied, AppliedHook{})
	}
	if applied := hooks.Applied[index]; applied.Key == "" || applied.IsUndoing != isUndo {
		hooks.Applied[index] = AppliedHook{Name: hook.Name, IsUndoing: isUndo, Key: fmt.Sprintf("%s-%d-%d", hook.Name, c.state.Version.Epoch, c.state.HookSequence)}
	}
	hooks.TermID, hooks.Deadline = c.TermID, c.Now.Add(hook.GetTimeout())
	hooks.Call = HookCall{
		Hook: hook.Name, Batch: batchName, Stage: hook.Stage, Weight: c.state.Batches[batchName].Weight,
		IsUndo: isUndo, Sequence: c.state.HookSequence, IdempotencyKey: hooks.Applied[index].Key,
	}
}

func (c *change) storeHookState(batchName string, hooks HookState) {
	if len(hooks.Applied) == 0 {
		delete(c.state.Hooks, batchName)
		return
	}
	if c.state.Hooks == nil {
		c.state.Hooks = map[string]HookState{}
	}
	c.state.Hooks[batchName] = hooks
}

// describeDueUndo says which undo of a batch is outstanding, or returns "".
func (c *change) describeDueUndo(batchName string) string {
	hooks := c.state.Hooks[batchName]
	switch index := c.findDueUndo(batchName); {
	case index < 0:
		return ""
	case hooks.UndoFailure != "":
		return hooks.UndoFailure
	default:
		return fmt.Sprintf("hook %s has not been undone yet", hooks.Applied[index].Name)
	}
}

// sideEffectTimeout limits the time for which a command waits for undos and jobs. Routing and
// ownership never wait for them.
const sideEffectTimeout = 15 * time.Second

// waitForSideEffects reports whether the operation still waits for its batch's undos and jobs. Once
// it does not, those that continue are a warning.
func (c *change) waitForSideEffects(operation *Operation) bool {
	name := operation.Command.Batch
	if operation.Command.Kind == api.CommandHandoff {
		return false
	}
	if operation.Phase == PhaseReturn && c.waitForExternals(operation) {
		return true
	}
	jobs, undo := c.describeMovingJobs(name), c.describeDueUndo(name)
	outstanding := slices.DeleteFunc(append(jobs, undo), func(text string) bool { return text == "" })
	canFinish := len(jobs) > 0 && !c.isLinkDown() || undo != "" && c.state.Hooks[name].UndoFailureCount == 0
	if canFinish && c.measureSince(operation.PhaseStartedAt) < sideEffectTimeout {
		c.reportWait(operation, joinNames(outstanding))
		return true
	}
	for _, text := range outstanding {
		addWarning(operation, text)
	}
	return false
}
