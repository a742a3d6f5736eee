package rollout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// The delay before the repeat of a return doubles with each repeat, maxRepeatDoublings times.
	firstRepeatDelay   = time.Minute
	maxRepeatDoublings = 6
)

// Repeat schedules a new operation, with a stall limit of its own, for a return that has used up its limit.
type Repeat struct {
	// Number is 1 for the first repeat, and 0 if none is scheduled.
	Number               int  `json:"number"`
	TerminatesStragglers bool `json:"terminates_stragglers,omitempty"`
	// DueAt is on the clock ClockID.
	ClockID string    `json:"clock_id,omitempty"`
	DueAt   time.Time `json:"due_at,omitzero"`
}

func (r Repeat) getDelay() time.Duration {
	return firstRepeatDelay << min(r.Number-1, maxRepeatDoublings)
}

// scheduleRepeat does nothing if a rollback would also return a resource that operation leaves at the target site.
func (c *change) scheduleRepeat(operation *Operation) {
	batch := c.state.Batches[operation.Command.Batch]
	isKept := func(resource string) bool {
		return !operation.Command.AllowsReturnOf(resource) ||
			!slices.ContainsFunc(operation.Transfers, func(transfer Transfer) bool { return transfer.Resource == resource })
	}
	if !batch.IsReturning || slices.ContainsFunc(c.listResourcesAwayFrom(c.Inventory.SourceSite, operation.Resources), isKept) {
		return
	}
	batch.Repeat = Repeat{Number: operation.RepeatNumber + 1, TerminatesStragglers: operation.TerminatesStragglers}
	c.state.Batches[operation.Command.Batch] = batch
	operation.Result.NextAction += batch.Repeat.describeAlternative()
}

func (r Repeat) describeAlternative() string {
	return fmt.Sprintf(", or wait %s for its automatic repeat", r.getDelay())
}

// cancelRepeat ignores a name that is not a batch.
func (c *change) cancelRepeat(batchName string) {
	if batch := c.state.Batches[batchName]; batch.Repeat.Number > 0 {
		batch.NextAction = strings.TrimSuffix(batch.NextAction, batch.Repeat.describeAlternative())
		batch.Repeat = Repeat{}
		c.state.Batches[batchName] = batch
	}
}

// startDueRepeats starts no repeat while the migration is paused, or a command concerns the batch.
func (c *change) startDueRepeats() {
	for _, name := range slices.Sorted(maps.Keys(c.state.Batches)) {
		batch := c.state.Batches[name]
		switch repeat := batch.Repeat; {
		case repeat.Number == 0:
			continue
		case !batch.IsReturning:
			batch.Repeat = Repeat{}
		case repeat.ClockID != c.ClockID || repeat.DueAt.IsZero():
			batch.Repeat.ClockID, batch.Repeat.DueAt = c.ClockID, c.Now.Add(repeat.getDelay())
		case !c.Now.Before(repeat.DueAt) && c.state.Mode != api.ModePaused && c.isLinkUp() && !c.hasCommandOnBatch(name):
			command := buildSettlingCommand(name, batch.Weight)
			command.ID = fmt.Sprintf("repeat-%d-%d", c.state.Version.Epoch, c.state.getLastSequence())
			c.logEvent(nil, "repeating the return of batch %s automatically", name)
			operation := c.createOperation(command)
			c.startRollback(operation, batch.Weight)
			operation.RepeatNumber, operation.TerminatesStragglers = repeat.Number, repeat.TerminatesStragglers
			batch.Repeat, batch.Blocker, batch.NextAction = Repeat{}, "", ""
		}
		c.state.Batches[name] = batch
	}
}
