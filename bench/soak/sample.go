package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const mebibyte = 1 << 20

// sample maps a role with a quantity, such as "agent goroutines", and a process or a group of them to a value.
type sample map[string]map[string]float64

func (s sample) addValue(quantity, process string, value float64) {
	if s[quantity] == nil {
		s[quantity] = map[string]float64{}
	}
	s[quantity][process] += value
}

// addSurplusHistoryFiles accumulates the history files beyond one for each promotion, which PostgreSQL keeps for good. The number of
// promotions is known only for a cycle without a fault.
func (s sample) addSurplusHistoryFiles(previous sample, hasFault bool) {
	const promotionsPerCycle = 2
	for process, count := range s[historyQuantity] {
		s.addValue(surplusHistoryQuantity, process, previous[surplusHistoryQuantity][process])
		if previous != nil && !hasFault {
			s.addValue(surplusHistoryQuantity, process, count-previous[historyQuantity][process]-promotionsPerCycle)
		}
	}
}

func takeSample(ctx context.Context, running *lab.Lab, operator *client.Client, readsStores bool) (sample, error) {
	ctx, cancel := context.WithTimeout(ctx, cycleTimeout)
	defer cancel()
	inv, inventoryError := inventory.Load(running.GetInventoryPath())
	admin, credentialError := identity.Load(running.GetCredentialDirectory(lab.AdminName))
	status, err := running.GetStatus(ctx)
	if err := errors.Join(inventoryError, credentialError, err); err != nil {
		return nil, err
	}
	s := sample{}
	for _, target := range monitoring.ListTargets(inv) {
		err = errors.Join(err, s.addNode(ctx, admin, target))
	}
	for _, process := range status.Processes {
		if process.Role == lab.RolePostgres {
			err = errors.Join(err, s.addServer(ctx, inv, process))
		}
	}
	if !readsStores {
		return s, err
	}
	return s, errors.Join(err, s.addStore(ctx, operator, inv.Controls[0]), s.addStore(ctx, operator, inv.Controls[len(inv.Controls)-1]))
}

func (s sample) addNode(ctx context.Context, admin *identity.Identity, target monitoring.Target) error {
	values, err := monitoring.ReadMetrics(ctx, admin, target)
	if err != nil {
		return err
	}
	role := string(target.Role) + " "
	// Faults move the primaries and the control leader, with their sessions and their memory, so only a site's sum is comparable.
	group := target.Name
	if target.Role != identity.RoleProxy {
		group = string(target.Site)
	}
	s.addValue(role+"goroutines", group, values["go_goroutines"])
	s.addValue(role+"file_descriptors", group, values["process_open_fds"])
	// The collector's goal follows the live heap, without the garbage that the heap in use includes.
	s.addValue(role+"heap_goal_mib", group, values["go_memstats_next_gc_bytes"]/mebibyte)
	s.addValue(role+"rss_mib", group, values["process_resident_memory_bytes"]/mebibyte)
	return filepath.Walk(target.StateDirectory, func(_ string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil {
			s.addValue(role+"state_directory_mib", target.Name, float64(info.Size())/mebibyte)
		}
		return err
	})
}

// addServer connects as the agent does, since a server that has been handed over refuses direct clients.
func (s sample) addServer(ctx context.Context, inv *inventory.Inventory, process lab.Process) error {
	config, err := pgx.ParseConfig(process.DirectURL)
	if err != nil {
		return err
	}
	agent, _ := inv.FindAgent(process.Agent)
	config.Host = filepath.Join(cmp.Or(agent.SocketDirectory, agent.StateDirectory), process.Resource)
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	// The last 16 digits of the name of a 16 MiB segment are its position.
	const query = `WITH files AS (SELECT name, size / 1048576.0 AS mib, CASE
			WHEN name !~ '^[0-9A-F]{24}' THEN 'other'
			WHEN (substr(name, 9, 8) || '/' || substr(name, 23, 2) || '000000')::pg_lsn >
				CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END THEN 'preallocated'
			ELSE 'written' END AS kind FROM pg_ls_waldir())
		SELECT json_build_object('replication_slots', (SELECT count(*) FROM pg_replication_slots), 'backends', (SELECT count(*) FROM pg_stat_activity),
			'wal_mib', sum(mib) FILTER (WHERE kind = 'written'), 'preallocated_wal_mib', coalesce(sum(mib) FILTER (WHERE kind = 'preallocated'), 0),
			'other_wal_files_mib', coalesce(sum(mib) FILTER (WHERE kind = 'other'), 0), 'history_files', count(*) FILTER (WHERE name LIKE '%.history')) FROM files`
	var values map[string]float64
	if err := connection.QueryRow(ctx, query).Scan(&values); err != nil {
		return fmt.Errorf("%s: %w", process.Name, err)
	}
	for name, value := range values {
		owner := process.Name
		if name == "backends" {
			owner = fmt.Sprint(process.Resource, " at ", process.Site)
		}
		s.addValue("postgres "+name, owner, value)
	}
	return nil
}

func (s sample) addStore(ctx context.Context, operator *client.Client, control inventory.Control) error {
	backup, err := rpc.BackupStore.Call(ctx, operator.API(), control.API.Address, &api.Empty{})
	if err != nil {
		return err
	}
	for key, value := range backup.Entries {
		quantity := "store other_content_mib"
		if strings.HasPrefix(key, "/audit/") {
			quantity = auditLogQuantity
		}
		s.addValue(quantity, string(control.Site), float64(len(key)+len(value))/mebibyte)
	}
	return nil
}
