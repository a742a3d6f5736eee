package gate_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// firstByteSignal is an empty reader that waits for input, and then closes received.
type firstByteSignal struct {
	input    *bufio.Reader
	received chan struct{}
}

func (s firstByteSignal) Read([]byte) (int, error) {
	_, _ = s.input.Peek(1)
	close(s.received)
	return 0, io.EOF
}

func TestNewLoginAfterAHandoff(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	// handOffIdleSession leaves a prepared connection of a new user, whose session has run statement.
	handOffIdleSession := func(t *testing.T, user, statement string) (f postgresFixture, idle *pgx.Conn, preparedAt string) {
		f = startPostgresFixture(t, server)
		f.connectDirectly("CREATE USER "+user+" PASSWORD 'pw' IN ROLE pg_monitor", "REVOKE CONNECT ON DATABASE postgres FROM public", "GRANT CONNECT ON DATABASE postgres TO "+user)
		idle = f.connectTo(f.getURL(user, "pw"), statement)
		f.prepareHandoff(1)
		f.handOff()
		return f, idle, f.readServerTime()
	}

	t.Run("takes a prepared process with none of its state", func(t *testing.T) {
		f, idle, preparedAt := handOffIdleSession(t, "shop", "SET work_mem = '7MB'; SET TimeZone = 'Asia/Tokyo'; PREPARE kept AS SELECT; SET ROLE pg_monitor")
		inherited, fresh := f.connectTo(f.getURL("shop", "pw")), f.connectTo(f.getURL("shop", "pw"))
		require.True(t, f.hasBackendFromBefore(inherited, preparedAt))
		require.False(t, f.hasBackendFromBefore(fresh, preparedAt))
		const stateQuery = "SELECT concat(current_user, array(SELECT (name, setting, reset_val) FROM pg_settings), (SELECT count(*) FROM pg_prepared_statements))"
		require.Equal(t, f.queryText(fresh, stateQuery), f.queryText(inherited, stateQuery))
		for _, name := range []string{"TimeZone", "DateStyle", "server_version", "application_name", "session_authorization", "is_superuser", "in_hot_standby"} {
			require.Equal(t, fresh.PgConn().ParameterStatus(name), inherited.PgConn().ParameterStatus(name), name)
		}
		require.Equal(t, "7MB", f.queryText(idle, "SHOW work_mem"))

		sleep := runAsync(func() error { return f.execute(inherited, "SELECT pg_sleep(60)") })
		f.waitUntilSleeping()
		require.NoError(t, inherited.PgConn().CancelRequest(t.Context()))
		requireSQLState(t, <-sleep, "57014")
		require.NoError(t, f.execute(inherited, "SET work_mem = '9MB'"))
		f.handOff()
		require.Equal(t, "9MB", f.queryText(inherited, "SHOW work_mem"))
	})

	t.Run("is challenged during the promotion, and accepted only after it", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		f.connect()
		f.prepareHandoff(1)
		require.NoError(t, f.drain(testTimeout))
		f.beginPromotion()
		config, err := pgconn.ParseConfig(f.getURL(server.User, server.Password))
		require.NoError(t, err)
		challenged := make(chan struct{})
		config.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
			buffered := bufio.NewReader(reader)
			return pgproto3.NewFrontend(io.MultiReader(firstByteSignal{buffered, challenged}, buffered), writer)
		}
		login := runAsync(func() error {
			connection, err := pgconn.ConnectConfig(t.Context(), config)
			if err != nil {
				return err
			}
			return errors.Join(connection.Ping(t.Context()), connection.Close(t.Context()))
		})
		<-challenged
		requirePending(t, login)
		f.getPrimary().Open(f.epoch)
		require.NoError(t, <-login)
	})

	t.Run("sees no custom setting of another session", func(t *testing.T) {
		f, _, _ := handOffIdleSession(t, "tenant", "SET app.tenant = 7")
		require.Equal(t, "true", f.queryText(f.connectTo(f.getURL("tenant", "pw")), "SELECT (current_setting('app.tenant', true) IS NULL)::text"))
	})

	t.Run("gets its own user, parameters and current defaults", func(t *testing.T) {
		f, _, _ := handOffIdleSession(t, "altered", "SELECT")
		require.Equal(t, server.User, f.queryText(f.connect(), "SELECT session_user::text"))
		require.Equal(t, "5MB", f.queryText(f.connectTo(f.getURL("altered", "pw")+"&work_mem=5MB"), "SHOW work_mem"))
		f.connectDirectly("ALTER USER altered SET work_mem = '6MB'")
		require.Equal(t, "6MB", f.queryText(f.connectTo(f.getURL("altered", "pw")), "SHOW work_mem"))
	})

	t.Run("does not get a default role that was revoked", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		f.connectDirectly("CREATE ROLE owners", "CREATE USER demoted PASSWORD 'pw' IN ROLE owners", "ALTER USER demoted SET role = owners",
			"GRANT CONNECT ON DATABASE postgres TO demoted")
		f.connectTo(f.getURL("demoted", "pw"))
		f.prepareHandoff(1)
		f.handOff()
		f.connectDirectly("REVOKE owners FROM demoted")
		require.Equal(t, "demoted", f.queryText(f.connectTo(f.getURL("demoted", "pw")), "SELECT current_user::text"))
	})

	t.Run("gets a default that changed during the preparation", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		administrator := f.connectDirectly("CREATE USER migrated PASSWORD 'pw'", "GRANT CONNECT ON DATABASE postgres TO migrated", "CREATE SEQUENCE progress",
			`CREATE FUNCTION wait_for_progress() RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE plpgsql
			AS 'BEGIN WHILE NOT (SELECT is_called FROM progress) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN 1; END'`)
		f.connectTo(f.getURL("migrated", "pw"), "PREPARE planned AS SELECT wait_for_progress()")
		preparation := runAsync(func() error { f.prepareHandoff(1); return nil })
		f.waitUntilSleeping()
		require.NoError(t, errors.Join(f.execute(administrator, "ALTER USER migrated SET work_mem = '6MB'"), f.execute(administrator, "SELECT nextval('progress')"), <-preparation))
		f.handOff()
		require.Equal(t, "6MB", f.queryText(f.connectTo(f.getURL("migrated", "pw")), "SHOW work_mem"))
	})

	for _, preparedVersion := range []string{"3.0", "3.2"} {
		t.Run("negotiates its protocol version after a session with "+preparedVersion, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			url := f.getURL(server.User, server.Password) + "&max_protocol_version="
			f.connectTo(url + preparedVersion)
			isVersion32Accepted := func() bool {
				connection, err := pgconn.Connect(t.Context(), url+"3.2&min_protocol_version=3.2")
				return err == nil && connection.Close(t.Context()) == nil
			}
			f.prepareHandoff(1)
			f.handOff()
			first, fresh := isVersion32Accepted(), isVersion32Accepted()
			require.Equal(t, fresh, first)
		})
	}

	for user, test := range map[string]struct{ change, code string }{
		"disabled": {"ALTER USER disabled NOLOGIN", "28000"},
		"revoked":  {"REVOKE CONNECT ON DATABASE postgres FROM revoked", "42501"},
		"limited":  {"ALTER USER limited CONNECTION LIMIT 0", "53300"},
		"rekeyed":  {"ALTER USER rekeyed PASSWORD 'other'", "28P01"},
		"expired":  {"ALTER USER expired VALID UNTIL '2000-01-01'", "28P01"},
	} {
		t.Run("is refused if the user was "+user, func(t *testing.T) {
			f, _, _ := handOffIdleSession(t, user, "SELECT")
			f.connectDirectly(test.change)
			_, err := pgx.Connect(context.Background(), f.getURL(user, "pw"))
			requireSQLState(t, err, test.code)
		})
	}
}
