package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"siteshift.example/siteshift/internal/clock"
)

const limitCheckInterval = 500 * time.Millisecond

// limitNames are the settings that must not be lower on a standby than on its primary, in the order
// in which the control file records the primary's values.
var limitNames = [...]string{"max_connections", "max_worker_processes", "max_wal_senders", "max_prepared_transactions", "max_locks_per_transaction"}

var errLimitRaised = errors.New("the primary has raised a limit that needs a restart")

type serverLimits [len(limitNames)]int32

// limitOverrides lift a server's limits to those of the primary that wrote its log.
type limitOverrides struct {
	required  serverLimits
	arguments []string
}

// getLimitArguments returns the arguments for each limit that this replica's configuration sets too
// low for a standby.
func (e *Engine) getLimitArguments() []string {
	control, err := readControlFile(e.dataDirectory)
	if err != nil || control.Limits == e.limitOverrides.required {
		// The server reports an unreadable control file itself.
		return e.limitOverrides.arguments
	}
	overrides := limitOverrides{required: control.Limits}
	for index, name := range limitNames {
		output, err := e.readConfiguredValue(context.Background(), name, e.buildServerArguments())
		configured, parseError := strconv.ParseInt(output, 10, 32)
		if err != nil || parseError != nil {
			// It reports an invalid setting, too.
			return nil
		}
		if required := control.Limits[index]; int32(configured) < required {
			overrides.arguments = append(overrides.arguments, "-c", fmt.Sprintf("%s=%d", name, required))
		}
	}
	e.limitOverrides = overrides
	return overrides.arguments
}

// waitForRaisedLimit returns errLimitRaised once the standby has replayed a limit above its own. It
// has then paused its replay until it is restarted.
func (e *Engine) waitForRaisedLimit(ctx context.Context) error {
	const query = `SELECT bool_or(current_setting(name)::int < required) FROM unnest($1::text[], $2::int[]) AS limits (name, required)`
	var verified serverLimits
	for clock.Sleep(ctx, clock.UntilTick(limitCheckInterval)) == nil {
		var isRaised bool
		control, err := readControlFile(e.dataDirectory)
		if err != nil || control.Limits == verified || e.pool.QueryRow(ctx, query, limitNames[:], control.Limits[:]).Scan(&isRaised) != nil {
			continue
		}
		if isRaised {
			return errLimitRaised
		}
		verified = control.Limits
	}
	return ctx.Err()
}

// runUntilLimitRaised runs stream, and stops it and the standby if a limit is raised meanwhile.
func (e *Engine) runUntilLimitRaised(ctx context.Context, stream func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(e.waitForRaisedLimit(ctx)) }()
	err := stream(ctx)
	if errors.Is(context.Cause(ctx), errLimitRaised) {
		e.killServer()
		return errLimitRaised
	}
	return err
}
