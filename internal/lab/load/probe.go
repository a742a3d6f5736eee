package load

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	probeConnectionCount = 4
	probeSQL             = "INSERT INTO " + probeTable + " (request_id) VALUES ($1)"
)

// openProbePool returns a pool of long-lived connections that have probeSQL prepared. The pool
// never pings, because a ping would silently replace a connection that a handoff had broken.
func openProbePool(ctx context.Context, url string) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.MinConns, config.MaxConns = probeConnectionCount, probeConnectionCount
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	config.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		_, err := connection.Prepare(ctx, probeSQL, probeSQL)
		return err
	}
	return pgxpool.NewWithConfig(ctx, config)
}

func sendProbe(ctx context.Context, pool *pgxpool.Pool, id string) (Outcome, error) {
	connection, err := pool.Acquire(ctx)
	if err != nil {
		return OutcomeFailed, err
	}
	defer connection.Release()
	_, err = connection.Exec(ctx, probeSQL, id)
	return classifyProbeError(err), err
}

// classifyProbeError takes a statement's ERROR as a rollback, except for the SQLSTATEs that leave
// the result open: connection exceptions, operator intervention and statement_completion_unknown.
func classifyProbeError(err error) Outcome {
	if err == nil {
		return OutcomeOK
	}
	serverError, found := errors.AsType[*pgconn.PgError](err)
	if !found || serverError.Severity != "ERROR" || serverError.Code == "40003" ||
		strings.HasPrefix(serverError.Code, "08") || strings.HasPrefix(serverError.Code, "57") {
		return OutcomeUnknown
	}
	return OutcomeFailed
}
