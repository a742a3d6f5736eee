package adoption

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/platform/clock"
)

// standbyReturnTimeout is how long a released primary waits for its original synchronous standbys.
const standbyReturnTimeout = 3 * time.Second

// EnableQuorum implements engine.Adopter. A primary that had no quorum waits for both standbys, so that
// the loss of one cannot stop its commits. One that had a quorum is waiting for the first already.
func (a *Adopter) EnableQuorum(ctx context.Context) error {
	const query = `SELECT count(DISTINCT application_name)
			>= CASE WHEN $3 AND current_setting('synchronous_standby_names') <> '' THEN 1 ELSE cardinality($1::text[]) END
		FROM pg_stat_replication WHERE application_name = ANY($1) AND client_addr IS NULL AND state = 'streaming' AND flush_lsn >= $2::pg_lsn`
	waitForStandbys := func(acceptsOne bool) error {
		for {
			var lsn string
			if err := a.Pool.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&lsn); err != nil {
				return err
			}
			for deadline := time.Now().Add(maxQuorumLag); time.Now().Before(deadline); {
				var isReady bool
				if err := a.Pool.QueryRow(ctx, query, a.LocalPeers, lsn, acceptsOne).Scan(&isReady); err != nil || isReady {
					return err
				}
				if err := clock.Sleep(ctx, attachPollInterval); err != nil {
					return err
				}
			}
		}
	}
	if err := waitForStandbys(true); err != nil {
		return err
	}
	if err := a.applySettings(ctx, true); err != nil {
		return err
	}
	if err := waitForStandbys(false); err != nil {
		return err
	}
	// The server reports a quorum only once its WAL senders have reloaded.
	for hasQuorum := false; !hasQuorum; {
		err := a.Pool.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_replication "+
			"WHERE application_name = ANY($1) AND sync_state = 'quorum')", a.LocalPeers).Scan(&hasQuorum)
		if err := errors.Join(err, clock.Sleep(ctx, attachPollInterval)); err != nil {
			return err
		}
	}
	if err := a.TakeOverDatabases(ctx); err != nil {
		return err
	}
	// Nothing advances these slots any more, so they would keep WAL without limit.
	_, err := a.Pool.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots "+
		"WHERE slot_name = ANY($1) AND slot_type = 'physical' AND NOT active", a.Management.Get().Original.Slots)
	return err
}

// confirmWritable clears a quorum that no standby meets.
func (a *Adopter) confirmWritable(ctx context.Context) (outcome string, err error) {
	id, err := a.FindServer()
	if err != nil {
		return "", err
	}
	for deadline := time.Now().Add(standbyReturnTimeout); ; {
		var names string
		var isWritable bool
		// Only a commit shows whether the quorum is met. A cancelled wait would still succeed, so the connection is closed.
		attemptContext, cancel := context.WithTimeout(ctx, standbyReturnTimeout)
		err := a.WithPlainConnection(attemptContext, func(connection *pgx.Conn) error {
			if err := connection.QueryRow(attemptContext, "SHOW synchronous_standby_names").Scan(&names); err != nil {
				return err
			}
			_, err := connection.Exec(attemptContext,
				"BEGIN READ WRITE; SET LOCAL synchronous_commit = on; SELECT pg_catalog.pg_logical_emit_message(true, 'siteshift', 'detach'); COMMIT")
			isWritable = err == nil
			return err
		})
		cancel()
		isQuorumUnmet := names != "" && errors.Is(err, context.DeadlineExceeded)
		if isWritable || outcome != "" || !isQuorumUnmet && time.Now().After(deadline) {
			return outcome, err
		}
		if isQuorumUnmet {
			outcome = describeClearedQuorum(names) + " in " + serverconfig.AutoFileName
			_, err := a.Configuration.EditSettingLines(serverconfig.AutoFileName, serverconfig.FormatSettingLines(map[string]string{quorumSettingName: ""}))
			if err := errors.Join(err, syscall.Kill(id.PID, syscall.SIGHUP)); err != nil {
				return "", err
			}
		}
		if err := clock.Sleep(ctx, attachPollInterval); err != nil {
			return "", err
		}
	}
}
