package adoption

import (
	"fmt"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// standbySlotsSettingName exists from PostgreSQL 17 on.
const standbySlotsSettingName = "synchronized_standby_slots"

// checkStandbySlots returns the problem of a server whose standbySlotsSettingName is value, unless the inventory overrides that.
func (a *Adopter) checkStandbySlots(value string) (problems []string) {
	if override, isOverridden := a.Configuration.GetInventorySettings()[standbySlotsSettingName]; isOverridden {
		value = override
	}
	if value == "" {
		return nil
	}
	return []string{fmt.Sprintf("%s is %q, but the agents' standbys use no slots, so the consumers of failover slots would wait for ever; "+
		"set it to '' and reload the server, since the agents replicate the logical slots", standbySlotsSettingName, value)}
}

// findSyncedSlots returns a problem for each slot of a running or stopped standby that PostgreSQL has synchronized.
func (a *Adopter) findSyncedSlots() (problems []string) {
	// The server reports an unreadable slot itself.
	entries, _ := os.ReadDir(filepath.Join(a.DataDirectory, "pg_replslot"))
	for _, entry := range entries {
		directory := filepath.Join(a.DataDirectory, "pg_replslot", entry.Name())
		if state, _ := os.ReadFile(filepath.Join(directory, "state")); pgdata.IsSlotSynced(state) {
			problems = append(problems, fmt.Sprintf("PostgreSQL has synchronized the slot %s, so the agent can neither advance nor replace it; "+
				"stop this standby, set sync_replication_slots = off, and remove %s", entry.Name(), directory))
		}
	}
	return problems
}
