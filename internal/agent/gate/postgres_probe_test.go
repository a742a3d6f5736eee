package gate_test

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/hba"
)

func TestSessionsRunWhileAPreparationWaitsForTheLayoutProbe(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config := buildUnprobedConfig(t, server)
	sessions, armed, answers := config.Driver.(*session.Driver), make(chan *pgx.Conn, 1), make(chan []string, 1)
	connect := sessions.Catalogs.Connect
	sessions.LayoutTimeout = 2 * testTimeout
	sessions.Catalogs.Connect = func(ctx context.Context, database string) (*pgx.Conn, error) {
		select {
		case client := <-armed:
			answers <- exchangeQuery(client, "SELECT")
		default:
		}
		return connect(ctx, database)
	}
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	armed <- f.connect("SELECT")
	f.prepareOnce(f.gates[0])
	require.NotContains(t, <-answers, "closed")
}

func TestALoginWithoutReadableRulesEndsWithARetryableError(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config := buildUnprobedConfig(t, server)
	config.Driver.(*session.Driver).ReadPolicy = func(context.Context, string, string) (hba.Policy, error) {
		return hba.Policy{}, errors.New("pg_hba.conf has an error")
	}
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := pgx.Connect(ctx, f.getURL(server.User, server.Password)+"&sslmode=disable")
	require.ErrorContains(t, err, "57P03")
}
