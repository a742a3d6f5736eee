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

// findSyncedSlots returns a problem for each slot of a running or stopped server that PostgreSQL has synchronized. A promotion keeps that flag.
func (a *Adopter) findSyncedSlots(isStandby bool) (problems []string) {
	// The server reports a damaged slot itself.
	entries, err := os.ReadDir(filepath.Join(a.DataDirectory, "pg_replslot"))
	if pgdata.IsTransient(err) {
		return []string{err.Error()}
	}
	for _, entry := range entries {
		directory := filepath.Join(a.DataDirectory, "pg_replslot", entry.Name())
		if state, err := os.ReadFile(filepath.Join(directory, "state")); pgdata.IsTransient(err) {
			problems = append(problems, err.Error())
		} else if pgdata.IsSlotSynced(state) {
			remedy := "stop its consumer, copy it to another name with pg_copy_logical_replication_slot, drop it, copy it back, and drop the first copy"
			if isStandby {
				remedy = "stop this standby, set sync_replication_slots = off, and remove " + directory
			}
			problems = append(problems, fmt.Sprintf("PostgreSQL has synchronized the slot %s, so no agent could advance it on a standby; %s", entry.Name(), remedy))
		}
	}
	return problems
}
