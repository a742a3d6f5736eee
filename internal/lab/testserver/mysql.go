package testserver

import (
	"context"
	"database/sql"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/loopback"
)

// MySQL is a stock server that flushes nothing.
type MySQL struct {
	Address string
	// Admin has every privilege, an empty SQL mode, and accepts several statements in one request.
	Admin *sql.DB
}

// StartMySQL starts a server with the accounts of toolchain.InitializeMySQL for the name shop. It skips the test if MySQL is missing, except in CI.
func StartMySQL(t testing.TB, password string, options ...string) *MySQL {
	const startTimeout = 3 * time.Minute
	path, err := toolchain.FindMySQL()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	// The path of a socket must be short.
	directory, err := os.MkdirTemp("", "mysql-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	data, socketPath := filepath.Join(directory, "data"), filepath.Join(directory, "s")
	require.NoError(t, toolchain.InitializeMySQL(t.Context(), toolchain.AccountCurrent, data, "shop", password))
	reservation, err := loopback.Listen()
	require.NoError(t, err)
	server := &MySQL{Address: reservation.Addr().String()}
	require.NoError(t, reservation.Close())
	host, port, _ := net.SplitHostPort(server.Address)
	arguments := []string{"--no-defaults", "--datadir=" + data, "--tmpdir=" + directory, "--socket=" + socketPath, "--bind-address=" + host, "--port=" + port,
		"--mysqlx=OFF", "--skip-name-resolve", "--sync-binlog=0", "--innodb-flush-log-at-trx-commit=0", "--innodb-flush-method=nosync", "--log-error=" + directory + "/log"}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--user=root")
	}
	for name, value := range toolchain.BuildSmallMySQLSettings() {
		arguments = append(arguments, "--"+name+"="+value)
	}
	command := exec.Command(path, append(arguments, options...)...)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })

	config := mysql.NewConfig()
	config.Net, config.Addr, config.User, config.InterpolateParams, config.MultiStatements = "unix", socketPath, "root", true, true
	config.Params, config.Logger = map[string]string{"sql_mode": "''", "autocommit": "1"}, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	server.Admin = sql.OpenDB(connector)
	t.Cleanup(func() { _ = server.Admin.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	require.NoError(t, clock.WaitUntil(ctx, 20*time.Millisecond, func() error { return server.Admin.PingContext(ctx) }))
	return server
}
