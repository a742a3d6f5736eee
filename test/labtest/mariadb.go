package labtest

import (
	"context"
	"database/sql"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/checkout"
	"siteshift.example/siteshift/test/loopback"
)

// mariaDBSetupSQL runs at each server without reaching its binary log.
const mariaDBSetupSQL = `SET sql_log_bin = 0;
DELETE FROM mysql.global_priv WHERE user = '';
FLUSH PRIVILEGES;
CREATE DATABASE shop;
CREATE TABLE shop.orders (id BIGINT PRIMARY KEY);
CREATE USER shop IDENTIFIED BY 'shop';
GRANT SELECT, INSERT ON shop.* TO shop;
CREATE USER hook IDENTIFIED BY 'hook';
GRANT ALL ON *.* TO hook;
`

// MariaDB is a server with the table shop.orders, in which the user shop may insert.
type MariaDB struct {
	Address string
	admin   *sql.DB
}

// AllocateAddress returns a free loopback address.
func AllocateAddress(t *testing.T) string {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

func openMariaDB(t *testing.T, user, address string) *sql.DB {
	config, err := mysql.ParseDSN(fmt.Sprintf("%[1]s:%[1]s@tcp(%s)/shop", user, address))
	require.NoError(t, err)
	// Each handoff closes the pooled connections.
	config.Logger = &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	database := sql.OpenDB(connector)
	t.Cleanup(func() { _ = database.Close() })
	return database
}

// startMariaDB starts a read-only server.
func startMariaDB(t *testing.T, serverID int) MariaDB {
	account, err := user.Current()
	require.NoError(t, err)
	directory, server := CreateSharedDirectory(t), MariaDB{Address: AllocateAddress(t)}
	// A server that starts deletes the temporary tables in its tmpdir, also those of another server.
	common := []string{"--no-defaults", "--tmpdir=" + directory, "--datadir=" + filepath.Join(directory, "data"), "--user=" + account.Username, "--innodb-log-file-size=8M", "--innodb-flush-log-at-trx-commit=0"}
	output, err := exec.Command("mariadb-install-db", append(common, "--auth-root-authentication-method=normal", "--skip-test-db")...).CombinedOutput()
	require.NoError(t, err, "%s", output)

	executable, err := exec.LookPath("mariadbd")
	if err != nil {
		executable = "/usr/sbin/mariadbd"
	}
	host, port, _ := net.SplitHostPort(server.Address)
	setupPath := filepath.Join(directory, "setup.sql")
	require.NoError(t, os.WriteFile(setupPath, []byte(mariaDBSetupSQL), 0o644))
	// The socket is relative to the data directory, since its path has at most 107 bytes.
	command := exec.CommandContext(t.Context(), executable, append(common, "--bind-address="+host, "--port="+port, "--socket=socket", "--init-file="+setupPath, "--skip-name-resolve",
		fmt.Sprint("--server-id=", serverID), "--log-bin=binlog", "--relay-log=relay", "--log-slave-updates", "--gtid-strict-mode", "--read-only", "--log-warnings=1")...)
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	server.admin = openMariaDB(t, "hook", server.Address)
	WaitUntil(t, server.admin.Ping)
	return server
}

func executeSQL(t *testing.T, database *sql.DB, statement string) {
	_, err := database.ExecContext(t.Context(), statement)
	require.NoError(t, err, statement)
}

// StartMariaDBPair starts a writable server for north and its replica for ridge. directory holds the example mariadb-hook and its option files.
func StartMariaDBPair(t *testing.T) (north, ridge MariaDB, directory string) {
	RequireTool(t, "mariadb")
	north, ridge = startMariaDB(t, 1), startMariaDB(t, 2)
	directory = CreateSharedDirectory(t)
	for site, pair := range map[string][2]MariaDB{"north": {north, ridge}, "ridge": {ridge, north}} {
		host, port, _ := net.SplitHostPort(pair[1].Address)
		executeSQL(t, pair[0].admin, fmt.Sprintf("CHANGE MASTER TO MASTER_HOST='%s', MASTER_PORT=%s, MASTER_USER='hook', MASTER_PASSWORD='hook', MASTER_USE_GTID=slave_pos", host, port))
		host, port, _ = net.SplitHostPort(pair[0].Address)
		options := fmt.Sprintf("[client]\nhost=%s\nport=%s\nuser=hook\npassword=hook\n", host, port)
		require.NoError(t, os.WriteFile(filepath.Join(directory, site+".cnf"), []byte(options), 0o644))
	}
	executeSQL(t, north.admin, "SET GLOBAL read_only = OFF")
	executeSQL(t, ridge.admin, "START SLAVE")
	script, err := os.ReadFile(filepath.Join(checkout.FindRoot(t), "docs/examples/mariadb-hook"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "mariadb-hook"), script, 0o644))
	return north, ridge, directory
}

// NewMariaDBWriter returns a request of a CheckedLoad that inserts its id into shop.orders at address.
func NewMariaDBWriter(t *testing.T, address string) SendFunc {
	database := openMariaDB(t, "shop", address)
	return func(ctx context.Context, id int64) error {
		_, err := database.ExecContext(ctx, fmt.Sprintf("INSERT INTO orders VALUES (%d)", id))
		return err
	}
}

// ReadOrders returns the ids in shop.orders.
func (m MariaDB) ReadOrders(ctx context.Context) (ids map[int64]bool, err error) {
	rows, err := m.admin.QueryContext(ctx, "SELECT id FROM orders")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for ids = map[int64]bool{}; rows.Next(); {
		var id int64
		if err := rows.Scan(&id); err != nil {
			return nil, err
		}
		ids[id] = true
	}
	return ids, rows.Err()
}
