package serverconfig

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	limitCheckInterval = 500 * time.Millisecond
	limitReadTimeout   = 30 * time.Second
)

// limitNames are the settings that must not be lower on a standby than on its primary, in the order
// in which the control file records the primary's values.
var limitNames = [len(pgdata.Limits{})]string{
	"max_connections", "max_worker_processes", "max_wal_senders", "max_prepared_transactions", "max_locks_per_transaction",
}

// ErrLimitRaised asks for a restart of the standby.
var ErrLimitRaised = errors.New("the primary has raised a limit that needs a restart")

// GetLimitArguments returns the arguments for each limit that this replica's configuration sets too
// low for a standby. It reads the configuration each time, since ALTER SYSTEM can lower a limit.
func (c *Configuration) GetLimitArguments() []string {
	control, err := pgdata.ReadControlFile(c.DataDirectory)
	if err != nil {
		// The server reports an unreadable control file itself.
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), limitReadTimeout)
	defer cancel()
	serverArguments := c.BuildServerArguments()
	var arguments [len(limitNames)][]string
	var reads sync.WaitGroup
	for index, name := range limitNames {
		reads.Go(func() {
			// It reports an invalid setting, too.
			output, _ := c.ReadConfiguredValue(ctx, name, serverArguments)
			if configured, err := strconv.ParseInt(output, 10, 32); err == nil && int32(configured) < control.Limits[index] {
				arguments[index] = []string{"-c", fmt.Sprintf("%s=%d", name, control.Limits[index])}
			}
		})
	}
	reads.Wait()
	return slices.Concat(arguments[:]...)
}

// RequestRestart makes WatchLimits ask for a restart of the running standby.
func (c *Configuration) RequestRestart() { c.restartedPID.Store(int64(c.Process.GetPID())) }

// requestedRestartError has the effect of ErrLimitRaised.
type requestedRestartError struct{}

func (requestedRestartError) Error() string { return "the standby restarts to close its own listeners" }
func (requestedRestartError) Unwrap() error { return ErrLimitRaised }

// WatchLimits returns ErrLimitRaised after RequestRestart, or once the standby has replayed a limit above its own. It
// has then paused its replay until it is restarted.
func (c *Configuration) WatchLimits(ctx context.Context) error {
	const query = `SELECT bool_or(current_setting(name)::int < required) FROM unnest($1::text[], $2::int[]) AS limits (name, required)`
	var verified pgdata.Limits
	for clock.Sleep(ctx, clock.UntilTick(limitCheckInterval)) == nil {
		if pid := c.restartedPID.Load(); pid != 0 && pid == int64(c.Process.GetPID()) {
			return requestedRestartError{}
		}
		var isRaised bool
		control, err := pgdata.ReadControlFile(c.DataDirectory)
		if err != nil || control.Limits == verified || c.Pool.QueryRow(ctx, query, limitNames[:], control.Limits[:]).Scan(&isRaised) != nil {
			continue
		}
		if isRaised {
			return ErrLimitRaised
		}
		verified = control.Limits
	}
	return ctx.Err()
}
