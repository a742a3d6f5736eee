package redis

import (
	"context"
	"strconv"
)

// publishSessionCount tells the next primary, or the agent's next run, how many connection slots to keep. A refusal is ignored.
func (e *Engine) publishSessionCount(ctx context.Context) error {
	var values []string
	if count, isScarce := e.Driver.Slots.CountSessions(); isScarce {
		values = []string{strconv.Itoa(count)}
	}
	return ignoreRefusal(e.storeOptionalValues(ctx, sessionLibrary, values))
}

// expectSessions applies the last publishSessionCount.
func (e *Engine) expectSessions(ctx context.Context) {
	if values, _ := e.loadValues(ctx, sessionLibrary); len(values) > 0 {
		count, _ := strconv.Atoi(values[0])
		e.Driver.Slots.ExpectSessions(count)
	}
}
