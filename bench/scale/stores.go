package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/generated"
)

// Both statements answer with "CLIENT.KEY.VERSION".
const (
	readSQL  = `SELECT concat_ws('.', $1::int, $2::int, coalesce((SELECT version FROM counters WHERE client = $1 AND key = $2), 0))`
	writeSQL = `WITH counter AS (
			INSERT INTO counters VALUES ($1, $2, 1) ON CONFLICT (client, key) DO UPDATE SET version = counters.version + 1 RETURNING version)
		INSERT INTO writes SELECT $1, $3, $2, version, md5(random()::text) FROM counter RETURNING concat_ws('.', client, key, version)`
	// transactionCallCount counts the checkout's BEGIN, one read, its write and COMMIT.
	transactionCallCount = 4
)

// querier is a pool or a transaction.
type querier interface {
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// parseTriple parses a query, which is "CLIENT.KEY.SEQUENCE", or an answer.
func parseTriple(text string) (values [3]int32, err error) {
	rest := text
	for index := range values {
		var field string
		field, rest, _ = strings.Cut(rest, ".")
		value, err := strconv.ParseInt(field, 10, 32)
		if err != nil {
			return values, fmt.Errorf("the text is %.100q, expected three integers with periods between them", text)
		}
		values[index] = int32(value)
	}
	return values, nil
}

// openPool returns a pool that never pings, since a ping would hide a connection that a handoff broke.
func openPool(ctx context.Context, url string, connectionCount int32, tracer pgx.QueryTracer) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.MaxConns, config.ConnConfig.Tracer = connectionCount, tracer
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	return pgxpool.NewWithConfig(ctx, config)
}

func (s *service) openStores(ctx context.Context) error {
	s.databases, s.caches = map[string]*pgxpool.Pool{}, map[string]*redis.Client{}
	for _, name := range s.deployment.workload.ListStores(s.Handler) {
		url := s.deployment.formatResourceURL(s.host, name)
		if strings.HasPrefix(url, "redis") {
			cache, err := estate.OpenCache(url)
			if err != nil {
				return err
			}
			s.caches[name] = cache
			continue
		}
		pool, err := openPool(ctx, url+"&application_name="+s.Node, s.deployment.PoolSize, queryTracer{s, name})
		if err != nil {
			return err
		}
		s.databases[name] = pool
	}
	return nil
}

func (s *service) closeStores() {
	for _, pool := range s.databases {
		pool.Close()
	}
	for _, cache := range s.caches {
		_ = cache.Close()
	}
}

func (r request) readItem(ctx context.Context, database querier) error {
	var payload string
	return database.QueryRow(ctx, "SELECT payload FROM items WHERE id = $1", 1+rand.IntN(r.deployment.getItemCount())).Scan(&payload)
}

func (r request) callCache(ctx context.Context, name, command string, arguments ...any) *redis.Cmd {
	ctx, span := r.startStoreSpan(ctx, "redis", name)
	defer span.End()
	return r.caches[name].Do(ctx, append([]any{command}, arguments...)...)
}

func (r request) getCacheKey() string { return r.query[:max(0, strings.LastIndex(r.query, "."))] }

// readCounter fills the cache under a lease, as the sample estate does.
func (r request) readCounter(ctx context.Context, database generated.Database) (answer string, err error) {
	values, err := parseTriple(r.query)
	if err != nil {
		return "", err
	}
	var cached, lease string
	if database.Cache != "" {
		lease = estate.LeasePrefix + r.query
		cached, err = r.callCache(ctx, database.Cache, "EVAL", estate.GetOrLeaseScript, 1, r.getCacheKey(), lease).Text()
		if err != nil || !strings.HasPrefix(cached, estate.LeasePrefix) {
			return cached, err
		}
	}
	if err := r.databases[database.Name].QueryRow(ctx, readSQL, values[0], values[1]).Scan(&answer); err != nil || lease == "" || cached != lease {
		return answer, err
	}
	return answer, r.callCache(ctx, database.Cache, "EVAL", estate.FillScript, 1, r.getCacheKey(), lease, answer).Err()
}

func incrementCounter(ctx context.Context, database querier, query string) (answer string, err error) {
	values, err := parseTriple(query)
	if err == nil {
		err = database.QueryRow(ctx, writeSQL, values[0], values[1], values[2]).Scan(&answer)
	}
	return answer, err
}

func (r request) writeCounter(ctx context.Context, database generated.Database) (string, error) {
	answer, err := incrementCounter(ctx, r.databases[database.Name], r.query)
	if database.Cache != "" {
		err = errors.Join(err, r.callCache(ctx, database.Cache, "DEL", r.getCacheKey()).Err())
	}
	return answer, err
}

// runCheckout makes generated.CheckoutCallCount sequential calls, the last of them in a transaction.
func runCheckout(ctx context.Context, r request) (answer string, err error) {
	pool := r.databases[generated.CheckoutDatabase]
	err = r.runSteps(ctx)
	for count := transactionCallCount; err == nil && count < generated.CheckoutCallCount; count++ {
		err = r.readItem(ctx, pool)
	}
	if err != nil {
		return "", err
	}
	err = pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) (err error) {
		err = r.readItem(ctx, tx)
		if err == nil {
			answer, err = incrementCounter(ctx, tx, r.query)
		}
		return err
	})
	return answer, err
}
