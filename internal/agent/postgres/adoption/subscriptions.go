package adoption

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/subscriptions"
)

const isAsynchronousSQL = "lower(subsynccommit) NOT IN ('on', 'true', 'yes', '1', 'remote_apply') AND NOT starts_with(subsynccommit, '" + subscriptions.BlockedPrefix + "')"

// subscription is a logical subscription. Its worker bypasses the gate, and must not confirm rows to the publisher that a failover discards.
type subscription struct {
	Database, Name, CommitMode string
	// IsAsynchronous is set on a primary if the worker's commits do not wait for a standby's flush.
	IsAsynchronous bool
}

func (a *Adopter) listAsynchronousSubscriptions(ctx context.Context) (asynchronous []subscription, totalCount int, err error) {
	const query = `SELECT datname::text, subname::text, subsynccommit, ` + isAsynchronousSQL + ` AND NOT pg_is_in_recovery()
		FROM pg_subscription JOIN pg_database d ON d.oid = subdbid ORDER BY 1, 2`
	rows, _ := a.Pool.Query(ctx, query)
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[subscription])
	return slices.DeleteFunc(all, func(found subscription) bool { return !found.IsAsynchronous }), len(all), err
}

func (a *Adopter) listSubscriptionChanges(ctx context.Context) (changes []api.SettingChange, err error) {
	asynchronous, _, err := a.listAsynchronousSubscriptions(ctx)
	for _, found := range asynchronous {
		name := fmt.Sprintf("synchronous_commit of subscription %s.%s", found.Database, found.Name)
		changes = append(changes, api.SettingChange{Name: name, Current: found.CommitMode, Required: "on", Effect: api.EffectReload})
	}
	return changes, err
}

// enforceSynchronousSubscriptions makes each subscription confirm only saved rows. A running worker applies that to its next transaction.
// The update has the effect of ALTER SUBSCRIPTION, which an event trigger could reject.
func (a *Adopter) enforceSynchronousSubscriptions(ctx context.Context) error {
	const statement = `UPDATE pg_subscription SET subsynccommit = 'on' WHERE oid IN (SELECT oid FROM pg_subscription WHERE ` + isAsynchronousSQL + ` FOR UPDATE SKIP LOCKED)`
	asynchronous, totalCount, err := a.listAsynchronousSubscriptions(ctx)
	// Until the adoption is complete, no agent would end the processes of a crashed server.
	if totalCount > 0 && a.Management.Get().Adoption.Primary == "" {
		err = a.HoldPostmasterPipe()
	}
	if len(asynchronous) == 0 {
		return err
	}
	slog.Info("setting synchronous_commit of subscriptions to on", "resource", a.Resource.Name, "subscriptions", asynchronous)
	_, updateErr := a.Pool.Exec(ctx, statement)
	return errors.Join(err, updateErr)
}
