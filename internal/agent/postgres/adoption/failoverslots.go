package adoption

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
)

// standbySlotsSettingName exists from PostgreSQL 17 on.
const standbySlotsSettingName = "synchronized_standby_slots"

// describeFailoverSlots returns the problems of PostgreSQL's own failover of logical slots, which needs standbys with physical slots.
func describeFailoverSlots(dataDirectory, standbySlots string, syncedNames []string) (problems []string) {
	if standbySlots != "" {
		problems = append(problems, fmt.Sprintf("%s is %q, but the agents' standbys use no slots, so the consumers of failover slots would wait for ever; "+
			"set it to '' and reload the server, since the agents replicate the logical slots", standbySlotsSettingName, standbySlots))
	}
	for _, name := range syncedNames {
		problems = append(problems, fmt.Sprintf("PostgreSQL has synchronized the slot %s, so the agent can neither advance nor replace it; "+
			"stop this standby, set sync_replication_slots = off, remove %s, and start it again", name, filepath.Join(dataDirectory, "pg_replslot", name)))
	}
	return problems
}

// findFailoverSlots returns describeFailoverSlots of the running server.
func (a *Adopter) findFailoverSlots(ctx context.Context, settings map[string]serverSetting) (problems []string, err error) {
	const query = `SELECT array(SELECT slot_name::text FROM pg_replication_slots AS slot WHERE pg_is_in_recovery() AND to_jsonb(slot) ->> 'synced' = 'true')`
	var syncedNames []string
	err = a.WithConnection(ctx, a.Port, instance.AdminDatabase, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query).Scan(&syncedNames)
	})
	standbySlots, isOverridden := a.Configuration.GetInventorySettings()[standbySlotsSettingName]
	if !isOverridden {
		standbySlots = settings[standbySlotsSettingName].Value
	}
	return describeFailoverSlots(a.DataDirectory, standbySlots, syncedNames), err
}
