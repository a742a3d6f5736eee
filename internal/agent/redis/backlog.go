package redis

import (
	"cmp"
	"strconv"
)

const (
	backlogSizeName = "repl-backlog-size"
	// defaultBacklogSize is that of Redis. preferredBacklogSize lets a replica reconnect without a full copy under load.
	defaultBacklogSize, preferredBacklogSize = 1 << 20, 16 << 20
	// The backlog counts against maxmemory, so the agent raises it to at most 1/maxMemoryDivisor of that.
	maxMemoryDivisor = 100
)

// chooseBacklogSize returns the value of backlogSizeName for a server that has the current settings, which may be empty.
func (e *Engine) chooseBacklogSize(current map[string]string) string {
	size := int64(preferredBacklogSize)
	if maxMemory, _ := strconv.ParseInt(normalizeValue(cmp.Or(e.Resource.Settings["maxmemory"], current["maxmemory"])), 10, 64); maxMemory > 0 {
		size = min(size, maxMemory/maxMemoryDivisor)
	}
	currentSize, _ := strconv.ParseInt(current[backlogSizeName], 10, 64)
	return cmp.Or(e.Resource.Settings[backlogSizeName], strconv.FormatInt(max(size, cmp.Or(currentSize, defaultBacklogSize)), 10))
}
