package handoffbench

import (
	"cmp"
	"fmt"
	"strconv"
)

// spareConnectionCount is left for the agents and the check.
const spareConnectionCount = 30

// buildServerSettings returns the settings that every measured system runs PostgreSQL with.
func buildServerSettings(o options, archiveDirectory string) map[string]string {
	settings := map[string]string{
		"shared_buffers": o.sharedBuffers, "max_connections": strconv.Itoa(o.workload.connectionCount + spareConnectionCount),
		// Six servers for each database share one disk.
		"wal_keep_size": cmp.Or(o.walKeepSize, fmt.Sprintf("%dMB", max(512/o.databaseCount, 128))), "max_wal_size": o.maxWALSize,
	}
	if o.archives {
		settings["archive_mode"], settings["archive_command"] = "on", fmt.Sprintf("cp %%p '%s/%%f'", archiveDirectory)
	}
	if o.dirtiesBuffers {
		// No automatic checkpoint may clean the buffers. Without compression, the images of the dirtied pages would start one.
		settings["wal_compression"], settings["max_wal_size"], settings["checkpoint_timeout"], settings["wal_keep_size"] = "lz4", "2GB", "1h", "2GB"
	}
	return settings
}
