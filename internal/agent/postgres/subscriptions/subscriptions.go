// Package subscriptions relays a primary's logical subscriptions, so that a publisher receives a worker's bytes only after the barrier.
// A worker confirms a row once its commit has returned, and a cancellation, a termination or the postmaster's death makes that
// return without a standby.
//
// The relay appends hostaddr to each connection string in pg_subscription. The host name and the port stay, so TLS, Kerberos and
// the password file work as before. The catalog is the only state: a successor binds the addresses that it finds there.
//
// No committed subscription can start a worker that bypasses the relay. GuardTrigger blocks each new or redirected one within its
// own transaction, and the agent unblocks it by the update that relays it. That needs no running agent, and holds through a failover.
package subscriptions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/coalesce"
)

const (
	terminateTimeout = 250 * time.Millisecond
	exitPollInterval = 2 * time.Millisecond
)

// Relay serves the subscriptions of one server. It is safe for concurrent use.
type Relay struct {
	Resource string
	Pool     *pgxpool.Pool
	// AwaitBarrier returns nil once all that the primary had made visible before the call is saved, and its lease is valid.
	AwaitBarrier func(context.Context) error

	changes  changeCounter
	routings coalesce.Group[struct{}]

	mutex     sync.Mutex
	listeners map[route]*routeListener
}

// route leads from an address of the relay to one host of a connection string.
type route struct {
	relay     netip.AddrPort
	publisher endpoint
}

type subscription struct {
	ID                     uint32
	Name, ConnectionString string
	IsBlocked              bool
}

func (r *Relay) listSubscriptions(ctx context.Context) ([]subscription, error) {
	rows, _ := r.Pool.Query(ctx, "SELECT oid, subname::text, subconninfo, starts_with(subsynccommit, $1) FROM pg_subscription ORDER BY oid", BlockedPrefix)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[subscription])
}

// ListProblems names the subscriptions that RouteSubscriptions would block.
func (r *Relay) ListProblems(ctx context.Context) (problems []string, err error) {
	all, err := r.listSubscriptions(ctx)
	for _, found := range all {
		if _, _, err := parseEndpoints(completeLastValue(removeRelay(found.ConnectionString))); err != nil {
			problems = append(problems, fmt.Sprintf("subscription %q cannot be relayed: %v", found.Name, err))
		}
	}
	return problems, err
}

// RouteSubscriptions makes every subscription of the primary connect through the relay, and blocks each that cannot.
func (r *Relay) RouteSubscriptions(ctx context.Context) error {
	_, err := r.routings.Run(ctx, func() (struct{}, error) { return struct{}{}, r.routeAll(ctx) })
	return err
}

func (r *Relay) routeAll(ctx context.Context) error {
	// The query can wait for a lock of DROP SUBSCRIPTION.
	all, err := r.listSubscriptions(ctx)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isUsed := map[route]bool{}
	for _, found := range all {
		relayed, routes, routeErr := r.bindSubscriptionLocked(found)
		if routeErr != nil {
			err = errors.Join(err, fmt.Errorf("subscription %q is blocked, since it cannot be relayed: %w", found.Name, routeErr))
		}
		err = errors.Join(err, r.updateSubscription(ctx, found, subscription{ConnectionString: cmp.Or(relayed, found.ConnectionString), IsBlocked: routeErr != nil}))
		for _, used := range routes {
			isUsed[used] = true
		}
	}
	r.closeListenersLocked(isUsed)
	return err
}

// bindSubscriptionLocked returns the connection string that leads through the routes.
func (r *Relay) bindSubscriptionLocked(found subscription) (relayed string, routes []route, err error) {
	original := completeLastValue(removeRelay(found.ConnectionString))
	publishers, password, err := parseEndpoints(original)
	if err != nil {
		return "", nil, err
	}
	// An invalid suffix is replaced.
	stored, _, _ := parseEndpoints(found.ConnectionString)
	for index, publisher := range publishers {
		unused := netip.AddrFrom4([4]byte{127, 255, byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
		// The publisher's port is not free if a local server listens on every address.
		candidates := []netip.AddrPort{netip.AddrPortFrom(unused, publisher.port), netip.AddrPortFrom(unused, 0)}
		if original != found.ConnectionString && len(stored) == len(publishers) {
			if address, _ := netip.ParseAddr(stored[index].host); address.IsLoopback() {
				candidates = append([]netip.AddrPort{netip.AddrPortFrom(address, stored[index].port)}, candidates...)
			}
		}
		bound, err := r.bindRouteLocked(candidates, publisher)
		if err != nil {
			return "", routes, err
		}
		routes = append(routes, bound)
	}
	relayed = addRelay(original, routes)
	if _, relayedPassword, _ := parseEndpoints(relayed); relayedPassword != password {
		return "", nil, errors.New("the publisher's port is not free on this host; write * as the port in the password file")
	}
	return relayed, routes, nil
}

// updateSubscription has the effect of ALTER SUBSCRIPTION, which an event trigger could reject. It skips a row that has changed since the query.
func (r *Relay) updateSubscription(ctx context.Context, found, expected subscription) error {
	if expected.ConnectionString == found.ConnectionString && expected.IsBlocked == found.IsBlocked {
		return nil
	}
	const update = `UPDATE pg_subscription SET subconninfo = $3, subsynccommit = CASE WHEN $4 THEN $5 ELSE '' END || replace(subsynccommit, $5, '')
		WHERE oid IN (SELECT oid FROM pg_subscription WHERE oid = $1 AND subconninfo = $2 FOR UPDATE SKIP LOCKED)`
	result, err := r.Pool.Exec(ctx, update, found.ID, found.ConnectionString, expected.ConnectionString, expected.IsBlocked, BlockedPrefix)
	if err != nil || result.RowsAffected() == 0 {
		return err
	}
	slog.Info("updated a subscription", "resource", r.Resource, "subscription", found.Name, "is_relayed", !expected.IsBlocked)
	if found.IsBlocked {
		return nil
	}
	// A worker would notice the update only after its next confirmation.
	return r.terminateWorkers(ctx, &found.ID)
}

// terminateWorkers returns once the workers of one subscription, or with nil of all, have exited.
func (r *Relay) terminateWorkers(ctx context.Context, subscriptionID *uint32) error {
	const query = "SELECT array_agg(pid) FILTER (WHERE pg_terminate_backend(pid)) FROM pg_stat_get_subscription(NULL) WHERE subid = coalesce($1, subid)"
	var pids []int
	if err := r.Pool.QueryRow(ctx, query, subscriptionID).Scan(&pids); err != nil {
		return err
	}
	return clock.WaitUntil(ctx, exitPollInterval, func() error {
		return r.Pool.QueryRow(ctx, "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_get_subscription(NULL) WHERE pid = ANY ($1))", pids).Scan()
	})
}

func (r *Relay) bindRouteLocked(candidates []netip.AddrPort, publisher endpoint) (bound route, err error) {
	for _, address := range candidates {
		if bound = (route{address, publisher}); r.listeners[bound] != nil {
			return bound, nil
		}
		listener := &routeListener{route: bound, awaitBarrier: r.AwaitBarrier}
		if err = listener.startServing(); err != nil {
			continue
		}
		if r.listeners == nil {
			r.listeners = map[route]*routeListener{}
		}
		r.listeners[listener.route] = listener
		return listener.route, nil
	}
	return bound, err
}

func (r *Relay) closeListenersLocked(isUsed map[route]bool) {
	maps.DeleteFunc(r.listeners, func(bound route, listener *routeListener) bool {
		if !isUsed[bound] {
			listener.stopServing()
		}
		return !isUsed[bound]
	})
}

// Close stops relaying until the next call of RouteSubscriptions. It first terminates the
// workers, since a broken connection would disable a subscription that has disable_on_error.
func (r *Relay) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.listeners) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), terminateTimeout)
	defer cancel()
	for _, open := range r.listeners {
		open.refuseConnections(terminateTimeout)
	}
	// The server may have exited.
	_ = r.terminateWorkers(ctx, nil)
	r.closeListenersLocked(nil)
}

// RestoreSubscriptions gives the subscriptions of a detached primary their own connection strings back.
func RestoreSubscriptions(ctx context.Context, admin *pgx.Conn) error {
	const update = `UPDATE pg_subscription SET subconninfo = regexp_replace(subconninfo, $1, ''), subsynccommit = replace(subsynccommit, $2, '')
		WHERE subconninfo ~ $1 OR starts_with(subsynccommit, $2)`
	_, err := admin.Exec(ctx, update, relayPattern.String(), BlockedPrefix)
	return err
}
