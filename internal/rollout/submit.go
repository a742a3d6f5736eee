package rollout

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	maxCommandIDLength = 64
	maxAttachedIDs     = 64
	fullWeight         = domain.Weight(100)
)

// ErrNotWriter reports a command that only the writer of the migration state can accept.
var ErrNotWriter = errors.New("this site does not write the migration state")

// ErrNoPlan reports a command that needs a plan.
var ErrNoPlan = errors.New("no plan has been applied; run `siteshift plan`, then `siteshift apply`")

// Submit accepts command. A declined command is stored too, so that a repeated request gets the same
// result. An error other than ErrNotWriter means that the command is invalid.
func (m Machine) Submit(site SiteState, command api.Command, observation Observation) (SiteState, error) {
	if err := m.checkCommand(&command); err != nil {
		return site, err
	}
	if err := m.checkApprovalRequest(command); err != nil {
		return site, err
	}
	c := m.beginChange(site, observation)
	_, isBatchKnown := c.state.Batches[command.Batch]
	isForced := command.Kind == api.CommandMoveControl && command.Force && command.Site == m.Site && !c.isLinkUp()
	switch {
	case c.state.findOperation(command.ID) != nil:
	case c.isWriter() && (c.declineAfterFinalize(command) || c.declineWhileUnconfirmed(command) || c.declineWhileSiteIsLost(command) || c.declineOnChangedBatch(command)):
	case c.state.GetLostSite() == m.Site:
		return site, fmt.Errorf("%w: site %s has been taken over", ErrNotWriter, m.Site)
	case isForced && command.StartsJobs && !m.IsClosed(*c.state, m.Site):
		c.takeStateByForce(command)
	case c.isWriter():
		if err := c.submitWithApproval(command); err != nil {
			return site, err
		}
	case c.state.IsFinalized:
		return site, fmt.Errorf("%w: %s", ErrNotWriter, finalizedReason)
	case command.Kind == api.CommandRollback && c.isBatchFinalized(command.Batch):
		return site, fmt.Errorf("%w: %s", ErrNotWriter, c.describeIrreversibility(command.Batch))
	case command.Kind == api.CommandRollback && isBatchKnown && !command.DryRun:
		c.storeLocalRollback(command)
	case isForced:
		c.takeStateByForce(command)
	default:
		return site, fmt.Errorf("%w: %s", ErrNotWriter, c.describeWriter())
	}
	return c.finishChange(), nil
}

// CheckResubmission returns an error if command, which was first sent at firstSentAt, may have run and been evicted since.
// A rollback is never refused, and does no harm twice.
func (s State) CheckResubmission(command api.Command, firstSentAt time.Time) error {
	laterCount := 0
	for _, operation := range s.Operations {
		if operation.Phase == PhaseFinished && !operation.PhaseWallTime.Before(firstSentAt) {
			laterCount++
		}
	}
	if laterCount < maxFinishedOperations || command.Kind == api.CommandRollback || s.findOperation(command.ID) != nil {
		return nil
	}
	return fmt.Errorf("the command may have run, but %d others have ended since it was first sent, and have replaced its result; check `siteshift audit` before you repeat it", laterCount)
}

// checkCommand validates what does not depend on the state, and fills in defaults.
func (m Machine) checkCommand(command *api.Command) error {
	if command.ID == "" || len(command.ID) > maxCommandIDLength {
		return fmt.Errorf("the command id has %d bytes, expected 1 to %d", len(command.ID), maxCommandIDLength)
	}
	if timeout := command.TransactionTimeout; timeout != nil && *timeout < 0 {
		return fmt.Errorf("the transaction timeout is %s, expected 0 or more", *timeout)
	}
	if command.StartsJobs && !command.Force {
		return errors.New("--start-jobs needs --force")
	}
	if command.OverridesFreeze && strings.TrimSpace(command.Reason) == "" {
		return errors.New("--override-freeze needs --reason")
	}
	if command.Kind == api.CommandRollback && command.Weight == nil {
		command.Weight = new(domain.Weight(0))
	}
	if command.Kind != api.CommandAdvance && command.Kind != api.CommandRollback && command.Kind != api.CommandFinalizeBatch && command.Batch != "" {
		return fmt.Errorf("%s takes no batch", command.Kind)
	}
	if command.DryRun && !slices.Contains([]api.CommandKind{api.CommandAdvance, api.CommandRollback, api.CommandHandoff, api.CommandFinalize, api.CommandFinalizeBatch, api.CommandTakeover}, command.Kind) {
		return fmt.Errorf("%s has no dry run", command.Kind)
	}
	switch command.Kind {
	case api.CommandApply:
		if command.Plan == nil {
			return errors.New("apply needs a plan")
		}
	case api.CommandPause, api.CommandResume, api.CommandAbort, api.CommandEndRehearsal, api.CommandFinalize, api.CommandFinalizeBatch, api.CommandConfirm:
	case api.CommandRehearse:
		if command.Duration <= 0 || command.Duration > MaxRehearsalDuration {
			return fmt.Errorf("the rehearsal's duration is %s, expected at most %s", command.Duration, MaxRehearsalDuration)
		}
	case api.CommandAdvance, api.CommandRollback:
		if command.Weight != nil {
			return m.checkWeight(command.Kind, *command.Weight)
		}
	case api.CommandHandoff:
		resource, found := m.Inventory.FindResource(command.Resource)
		if service, _ := m.Inventory.FindService(command.Resource); !found && service.External != nil {
			return fmt.Errorf("%q is an external resource, which moves only with its batch", command.Resource)
		} else if !found {
			return fmt.Errorf("resource %q is not in the inventory", command.Resource)
		}
		command.Resource = resource.Name
		fallthrough
	case api.CommandMoveControl, api.CommandTakeover, api.CommandOpenSite, api.CommandRejoinSite:
		if !slices.Contains(m.listSites(), command.Site) {
			return fmt.Errorf("site %q is not in the inventory, expected one of %v", command.Site, m.listSites())
		}
	default:
		return fmt.Errorf("unknown command kind %q", command.Kind)
	}
	return nil
}

func (c *change) submitToWriter(command api.Command) error {
	switch command.Kind {
	case api.CommandApply:
		return c.submitApply(command)
	case api.CommandConfirm:
		return c.submitConfirmation(command)
	case api.CommandHandoff:
		c.submitHandoff(command)
	case api.CommandMoveControl:
		c.submitMove(command)
	case api.CommandPause, api.CommandResume, api.CommandAbort:
		c.submitMode(command)
	case api.CommandRehearse, api.CommandFinalize:
		c.submitClosing(command)
	case api.CommandOpenSite, api.CommandRejoinSite:
		c.submitLostSitePhase(command)
	case api.CommandEndRehearsal:
		c.submitRehearsalEnd(command)
	default:
		if c.state.Plan == nil {
			return ErrNoPlan
		}
		if _, found := c.state.Batches[command.Batch]; !found {
			return c.explainUnknownBatch(command.Batch)
		}
		switch command.Kind {
		case api.CommandAdvance:
			c.submitAdvance(command)
		case api.CommandFinalizeBatch:
			c.submitBatchFinalize(command)
		default:
			c.submitRollback(command)
		}
	}
	return nil
}

// explainUnknownBatch returns an error that names the batch of name, if that is a service or a resource.
func (c *change) explainUnknownBatch(name string) error {
	for _, batch := range c.state.Plan.Batches {
		if slices.Contains(batch.Members, name) || slices.Contains(c.listBatchResources(batch.Name), name) {
			return fmt.Errorf("%q is not a batch, but a member of batch %q", name, batch.Name)
		}
	}
	return fmt.Errorf("batch %q is not in the plan", name)
}

func (c *change) submitApply(command api.Command) error {
	plan := *command.Plan
	if plan.FormatVersion == 0 {
		plan.FormatVersion = domain.PlanFormatVersion
	}
	warnings, err := c.checkPlan(plan)
	if err != nil {
		return err
	}
	operation := c.createOperation(command)
	operation.Result.Warnings = warnings
	if reflect.DeepEqual(c.state.Plan, &plan) {
		c.finishOperation(operation, api.CommandDone, "the plan is already applied")
		return nil
	}
	if err := c.checkBegunBatches(plan); err != nil {
		c.finishOperation(operation, api.CommandDeclined, err.Error())
		return nil
	}
	if c.declineOnConflict(operation) {
		return nil
	}
	batches := map[string]Batch{}
	for _, batch := range plan.Batches {
		kept, isKnown := c.state.Batches[batch.Name]
		if c.state.IsUnconfirmed && !isKnown {
			kept.Weight = c.SavedRouting.Weights[batch.Name]
		}
		if kept.Repeat.Number > 0 && !slices.Equal(batch.Members, listMembers(c.state.Plan, batch.Name)) {
			kept.Repeat = Repeat{}
		}
		batches[batch.Name] = kept
	}
	c.state.Plan, c.state.Batches, c.state.Affinity = &plan, batches, nil
	if c.state.IsUnconfirmed {
		c.finishOperation(operation, api.CommandDone, "the plan takes effect once its weights are confirmed: "+c.describeConfirmation())
		return nil
	}
	c.markRoutingChange(operation)
	c.enterPhase(operation, PhaseRouting)
	return nil
}

func (c *change) submitAdvance(command api.Command) {
	if c.attachCommand(command, func(running api.Command) bool {
		return running.Batch == command.Batch && (command.Weight == nil || *running.Weight == *command.Weight)
	}) {
		return
	}
	batch := c.state.Batches[command.Batch]
	command.Weight = new(c.resolveAdvanceWeight(command))
	operation := c.createOperation(command)
	isUnfinished := batch.NeedsAnalysis || (batch.Blocker != "" || len(c.listPinnedJobs(command.Batch)) > 0) && batch.Weight == fullWeight && !c.state.IsFinalized
	switch {
	case c.rejectAfterAbort(operation), c.declineOnConflict(operation):
	case *command.Weight < batch.Weight:
		c.finishOperation(operation, api.CommandDeclined,
			fmt.Sprintf("batch %s is at weight %d, above %d; only a rollback lowers a weight", command.Batch, batch.Weight, *command.Weight))
	case *command.Weight == batch.Weight && !isUnfinished &&
		(batch.Weight < fullWeight || len(c.listStoresAwayFrom(c.Inventory.TargetSite, command.Batch)) == 0):
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("batch %s is already at weight %d", command.Batch, batch.Weight))
	default:
		c.announceTrial(operation)
	}
}

// resolveAdvanceWeight returns the weight at which an advance ends.
func (c *change) resolveAdvanceWeight(command api.Command) domain.Weight {
	switch batch := c.state.Batches[command.Batch]; {
	case command.Weight != nil:
		return *command.Weight
	case batch.NeedsAnalysis && !command.SkipAnalysis:
		return batch.Weight
	default:
		return c.getNextStage(batch.Weight)
	}
}

func (c *change) submitRollback(command api.Command) {
	batch, found := c.state.Batches[command.Batch]
	if !found || *command.Weight > batch.Weight {
		c.finishOperation(c.createOperation(command), api.CommandDeclined,
			fmt.Sprintf("batch %s is at weight %d, below %d; a rollback never raises a weight", command.Batch, batch.Weight, *command.Weight))
		return
	}
	// A return that is under way needs no second confirmation.
	if running := c.state.findBatchOperation(command.Batch); running != nil && running.Phase == PhaseReturn && running.Command.ConfirmedResources == nil {
		command.ConfirmedResources = nil
	}
	if c.attachCommand(command, func(running api.Command) bool {
		return running.Batch == command.Batch && *running.Weight == *command.Weight && reflect.DeepEqual(running.ConfirmedResources, command.ConfirmedResources)
	}) {
		return
	}
	operation := c.createOperation(command)
	if command.DryRun {
		c.declineOnConflict(operation)
		return
	}
	var preempted []Transfer
	for _, running := range c.state.listRunning() {
		switch {
		case running == operation:
		case running.Command.Kind == api.CommandMoveControl && running.Phase == PhasePreflight:
			c.finishOperation(running, api.CommandDeclined, "a rollback has started")
		case running.Command.Batch == command.Batch || sharesResource(running, operation) ||
			running.Command.Kind == api.CommandRehearse || running.Command.Kind == api.CommandFinalize:
			preempted, running.PreemptedBy = append(preempted, running.Transfers...), command.ID
			c.finishOperation(running, api.CommandAborted, fmt.Sprintf("a rollback of batch %s preempted it", command.Batch))
		}
	}
	// The operator's rollback is a new cutover, with a stall budget of its own.
	for _, transfer := range preempted {
		operation.Transfers = append(operation.Transfers, Transfer{Resource: transfer.Resource, Pending: transfer.Pending, HasNoEarlierOrder: transfer.hasNoOrder()})
	}
	c.confirmBatch(command.Batch)
	c.startRollback(operation, *command.Weight)
}

func (c *change) submitHandoff(command api.Command) {
	if c.attachCommand(command, func(running api.Command) bool {
		return running.Resource == command.Resource && running.Site == command.Site
	}) {
		return
	}
	operation := c.createOperation(command)
	if !c.declineOnConflict(operation) && len(c.listResourcesAwayFrom(command.Site, operation.Resources)) == 0 {
		if command.Site == c.Inventory.TargetSite && !command.DryRun {
			c.cancelRepeat(c.findBatchOf(command.Resource))
		}
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s already owns %s", command.Site, command.Resource))
	}
}

func (c *change) submitMove(command api.Command) {
	if c.attachCommand(command, func(running api.Command) bool { return running.Site == command.Site }) {
		return
	}
	operation := c.createOperation(command)
	if command.Site == c.Site {
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s already writes the migration state", c.Site))
		return
	}
	c.declineOnConflict(operation)
}

// attachCommand adds command to a running operation of the same kind and options that isEquivalent accepts.
func (c *change) attachCommand(command api.Command, isEquivalent func(running api.Command) bool) bool {
	for _, running := range c.state.listRunning() {
		other := running.Command
		hasSameOptions := other.DryRun == command.DryRun && other.SkipAnalysis == command.SkipAnalysis && other.TerminateSessions == command.TerminateSessions &&
			other.OverridesFreeze == command.OverridesFreeze && other.ThrottlesWrites == command.ThrottlesWrites && other.Duration == command.Duration
		if other.Kind == command.Kind && hasSameOptions && isEquivalent(other) {
			running.AttachedIDs = keepLast(append(running.AttachedIDs, command.ID), maxAttachedIDs)
			c.logEvent(running, "received %s again", describeCommand(command)).Attribution = command.Attribution
			return true
		}
	}
	return false
}

// createOperation appends an operation in PhasePreflight. It invalidates pointers to the others.
func (c *change) createOperation(command api.Command) *Operation {
	command.Plan = nil
	operation := Operation{
		Command: command, Phase: PhasePreflight, ClockID: c.ClockID, PhaseStartedAt: c.Now, PhaseWallTime: c.WallTime,
		Resources: c.listBatchResources(command.Batch), Initial: c.state.Batches[command.Batch], RoutedVersion: c.getNextVersion(),
		Result: api.CommandResult{Kind: command.Kind, Batch: command.Batch, Resource: command.Resource, DryRun: command.DryRun},
	}
	if command.Kind == api.CommandHandoff {
		operation.Resources = []string{command.Resource}
	}
	c.logEvent(&operation, "received %s", describeCommand(command))
	c.state.Operations = append(c.state.Operations, operation)
	return &c.state.Operations[len(c.state.Operations)-1]
}

// declineOnConflict declines operation if one is running that it cannot run beside.
func (c *change) declineOnConflict(operation *Operation) bool {
	for _, running := range c.state.listRunning() {
		isIndependent := canRunConcurrently(running.Command, operation.Command) && !sharesResource(running, operation)
		if running != operation && !isIndependent {
			operation.Result.NextAction = "repeat the command when the running one has finished"
			c.finishOperation(operation, api.CommandDeclined, describeCommand(running.Command)+" is running")
			return true
		}
	}
	return false
}

func sharesResource(first, second *Operation) bool {
	return slices.ContainsFunc(first.Resources, func(resource string) bool { return slices.Contains(second.Resources, resource) })
}

// describeCommand returns the command line that submits command.
func describeCommand(command api.Command) string {
	line := "apply"
	switch command.Kind {
	case api.CommandAdvance, api.CommandRollback:
		line = fmt.Sprintf("batch %s %s", command.Kind, command.Batch)
		if command.Weight != nil {
			line += fmt.Sprintf(" --to %d", *command.Weight)
		}
	case api.CommandHandoff:
		line = fmt.Sprintf("resource handoff %s --to %s", command.Resource, command.Site)
	case api.CommandMoveControl:
		line = fmt.Sprintf("control move --to %s", command.Site)
	case api.CommandConfirm:
		line = "control confirm"
		for _, name := range slices.Sorted(maps.Keys(command.Weights)) {
			line += " " + quoteShellWord(fmt.Sprintf("%s=%d", name, command.Weights[name]))
		}
	case api.CommandPause, api.CommandResume, api.CommandAbort:
		line = "migrate " + string(command.Kind)
	case api.CommandRehearse:
		line = fmt.Sprintf("rehearse --duration %s", command.Duration)
	case api.CommandTakeover:
		line = fmt.Sprintf("site takeover --lost %s", command.Site)
	case api.CommandOpenSite:
		line = fmt.Sprintf("site open %s", command.Site)
	case api.CommandRejoinSite:
		line = fmt.Sprintf("site rejoin %s", command.Site)
	case api.CommandEndRehearsal:
		line = "rehearse stop"
	case api.CommandFinalize, api.CommandFinalizeBatch:
		if line = "finalize"; command.Kind == api.CommandFinalizeBatch {
			line = "batch finalize " + command.Batch
		}
		for _, name := range command.MovedMembers {
			line += " --moved " + quoteShellWord(name)
		}
	case api.CommandApply:
	}
	if command.IsStatelessOnly {
		line += " --stateless"
	}
	if command.DryRun {
		line += " --dry-run"
	}
	if command.TerminateSessions {
		line += " --terminate-sessions"
	}
	if command.ThrottlesWrites {
		line += " --throttle-writes"
	}
	if command.StartsJobs {
		line += " --force --start-jobs"
	}
	if command.SkipAnalysis {
		line += " --skip-analysis"
	}
	if command.OverridesFreeze {
		line += " --override-freeze"
	}
	return "`siteshift " + line + "`"
}
