package direct_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/access"
	"siteshift.example/siteshift/internal/agent/postgres/direct"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/lab/testserver"
)

type fixture struct {
	*testing.T
	*direct.Server
	postgres *testserver.Postgres
	// publicDirectory has the Unix socket of the adopted server.
	publicDirectory string
	executeSQL      func(statements ...string) *pgx.Conn
	// isUnsaved makes the barrier fail, and failureCount counts those calls.
	isUnsaved    atomic.Bool
	failureCount atomic.Int64
}

func startFixture(t *testing.T) *fixture {
	postgres := testserver.StartPrivatePostgres(t, instance.RuleCopyName)
	local, err := instance.New(instancetest.NewConfig(t, postgres))
	require.NoError(t, err)
	f := &fixture{T: t, postgres: postgres, publicDirectory: postgres.Directory + "/public", executeSQL: instancetest.OpenSession(t, local)}
	instancetest.AttachProcess(t, local)
	require.NoError(t, os.Mkdir(f.publicDirectory, 0o755))
	require.NoError(t, local.Management.Update(func(m *engine.Management) {
		m.Original = &engine.OriginalServer{Locations: map[string]string{"unix_socket_directories": f.publicDirectory}}
	}))
	f.Server = &direct.Server{Instance: local, Access: &access.Control{Instance: local, Configuration: &serverconfig.Configuration{Instance: local}}}
	f.Hooks = direct.Hooks{
		IsDetached: func() bool { return false }, IsUserRefused: func(user string) bool { return user == "closed" }, CheckPassword: session.CheckPassword,
		NewReplyObserver: func() func(byte, []byte) { return func(byte, []byte) {} },
		AwaitBarrier: func(context.Context, bool) error {
			if f.isUnsaved.Load() {
				f.failureCount.Add(1)
				return errors.New("no standby")
			}
			return nil
		},
	}
	f.RefreshListeners()
	t.Cleanup(f.Close)
	return f
}

func (f *fixture) writeFile(name, content string) {
	require.NoError(f.T, os.WriteFile(f.DataDirectory+"/"+name, []byte(content), 0o644))
}

// connectFrom uses the public Unix socket if source is empty.
func (f *fixture) connectFrom(source, parameters string) (*pgx.Conn, error) {
	host := f.Host
	if source == "" {
		host = f.publicDirectory
	}
	config, err := pgx.ParseConfig(strings.Join([]string{"sslmode=disable dbname=postgres host=" + host, "port=" + f.Port, parameters}, " "))
	require.NoError(f.T, err)
	if source != "" {
		config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}).DialContext
	}
	connection, err := pgx.ConnectConfig(f.Context(), config)
	if err == nil {
		f.Cleanup(func() { _ = connection.Close(context.Background()) })
	}
	return connection, err
}
