package session

import (
	"context"
	"slices"
	"strings"

	goredis "github.com/redis/go-redis/v9"
)

// findStreamOptions returns the indexes of the timeout and of the first key in an XREAD or XREADGROUP, or 0 for a missing one.
func findStreamOptions(arguments []string) (timeoutIndex, keyIndex int) {
	for index := 1; index < len(arguments); index++ {
		switch strings.ToUpper(arguments[index]) {
		case "GROUP":
			index += 2
		case "BLOCK":
			index++
			timeoutIndex = index
		case "STREAMS":
			return timeoutIndex, index + 1
		}
	}
	return 0, 0
}

// isRelativeID reports whether the meaning of id depends on when the server receives it.
func isRelativeID(id string) bool { return id == "$" || id == "+" }

// queueLastIDs adds the reads of the streams' last IDs to pipeline, and returns the function to call after it has
// run. If the command is still blocked later, those IDs are the ones that it waits behind.
func (c *blockingCommand) queueLastIDs(ctx context.Context, pipeline goredis.Pipeliner, adminPassword string) (resolve func()) {
	arguments := slices.Clone(c.arguments)
	var keys, ids []string
	if c.name == commandStreamRead {
		_, keyIndex := findStreamOptions(arguments)
		operands := arguments[keyIndex:]
		keys, ids = operands[:len(operands)/2], operands[len(operands)/2:]
	}
	if !slices.ContainsFunc(ids, isRelativeID) {
		return func() { c.resolvedArguments.Store(&arguments) }
	}
	lastEntries := map[*goredis.XMessageSliceCmd]int{}
	queueReads := func() {
		for index, key := range keys {
			if isRelativeID(ids[index]) {
				lastEntries[pipeline.XRevRangeN(ctx, key, "+", "-", 1)] = index
			}
		}
	}
	pipeline.Do(ctx, "SELECT", c.databaseIndex)
	queueReads()
	if len(c.auth) == 3 { // either user may lack the permission
		pipeline.Do(ctx, commandAuth, c.auth[1], c.auth[2])
		queueReads()
		pipeline.Do(ctx, commandAuth, "default", adminPassword)
	}
	pipeline.Do(ctx, "SELECT", 0)
	return func() {
		for lastEntry, index := range lastEntries {
			if entries, err := lastEntry.Result(); len(entries) > 0 {
				ids[index] = entries[0].ID
			} else if err == nil {
				ids[index] = "0-0"
			}
		}
		if !slices.ContainsFunc(ids, isRelativeID) {
			c.resolvedArguments.Store(&arguments)
		}
	}
}
