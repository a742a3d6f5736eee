package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

const (
	exitDeclined = 3
	// settingsQuery shows the settings of handStartedOptions that a client depends on.
	settingsQuery = "SELECT @@global.time_zone, @@global.sql_mode, @@global.transaction_isolation, @@global.long_query_time, @@global.init_connect"
	// handStartedOptions takes a directory, a data directory, a host and a port.
	handStartedOptions = `[mysqld]
		datadir = %[2]s
		bind-address = %[3]s
		port = %[4]s
		socket = %[1]s/s
		tmpdir = %[1]s
		log-bin = %[1]s/mysql-bin
		pid-file = mysqld.pid
		mysqlx = OFF
		gtid-mode = ON
		enforce-gtid-consistency = ON
		plugin-load-add = auth_socket.so
		default-time-zone = +02:00
		sql-mode = STRICT_ALL_TABLES
		transaction-isolation = READ-COMMITTED
		init-connect = 'DO "a # b"'
`
)

// executor is a pool or one connection.
type executor interface {
	ExecContext(ctx context.Context, query string, arguments ...any) (sql.Result, error)
}

func startWriter(load *labtest.CheckedLoad, name string, connection executor) {
	load.StartClient(name, func(ctx context.Context, id int64) error {
		_, err := connection.ExecContext(ctx, "INSERT INTO entries VALUES (?, ?)", name, id)
		return err
	})
}

// requireStored stops the client called name.
func (f *fixture) requireStored(t *testing.T, load *labtest.CheckedLoad, name string) {
	load.WaitForSuccesses(t, name)
	load.StopClients(name)
	rows, err := f.connect(t).QueryContext(t.Context(), "SELECT id FROM entries WHERE client = ?", name)
	require.NoError(t, err)
	defer rows.Close()
	ids := map[int64]bool{}
	for rows.Next() {
		var id int64
		require.NoError(t, rows.Scan(&id))
		ids[id] = true
	}
	require.NoError(t, rows.Err())
	load.RequireStored(t, ids, name)
}

func (f *fixture) listReplicas(t *testing.T) []inventory.Replica {
	inv, err := inventory.LoadDeployment(f.GetInventoryPath())
	require.NoError(t, err)
	resource, _ := inv.FindResource(lab.MySQLDatabase)
	return resource.Replicas
}

// stopProcess returns once the process called name has exited.
func (f *fixture) stopProcess(t *testing.T, name string, signal syscall.Signal) {
	require.NoError(t, syscall.Kill(f.GetProcess(t, name).PID, signal))
	labtest.WaitUntil(t, func() error {
		if pid := f.GetProcess(t, name).PID; pid != 0 {
			return fmt.Errorf("process %d is still running", pid)
		}
		return nil
	})
}

// startByHand replaces the detached primary by a server with an operator's configuration, which has never had an agent.
func (f *fixture) startByHand(t *testing.T, primary lab.Process, replica inventory.Replica) {
	f.stopProcess(t, primary.Name, syscall.SIGTERM)
	directory := labtest.CreateSharedDirectory(t)
	require.NoError(t, f.GetAccount().GrantOwnership(directory))
	host, port, _ := net.SplitHostPort(replica.Address)
	options := fmt.Sprintf(handStartedOptions, directory, replica.DataDirectory, host, port)
	for name, value := range toolchain.BuildSmallMySQLSettings() {
		options += name + " = " + value + "\n"
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "my.cnf"), []byte(options), 0o644))
	serverPath, err := toolchain.FindMySQL()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "bash", "-euc", `rm "$2"/*siteshift*; "$1" --defaults-file="$3/my.cnf" --user="$(id -un)" --daemonize --log-error="$3/log"`,
		"-", serverPath, replica.DataDirectory, directory)
	command.Dir = directory
	if err := f.RunAsMember(command); err != nil {
		content, _ := os.ReadFile(filepath.Join(directory, "log"))
		require.NoError(t, err, "%s", content)
	}
}

func (f *fixture) testDetachAndAdoption(t *testing.T) {
	f.RequireHealthy(t)
	load := labtest.NewCheckedLoad(t)
	// On a saturated host the restart can outlast the hold, which closes the session.
	pool := f.openPool(t)
	startWriter(load, "detached", pool)
	load.WaitForSuccesses(t, "detached")
	require.Contains(t, f.MustRunCommand(t, "verify", lab.MySQLDatabase).Stdout, "with 5 standbys, 0 differences")
	agent := f.WaitForPrimary(t, lab.MySQLDatabase).Agent
	require.Contains(t, f.MustRunCommand(t, "detach", lab.MySQLDatabase).Stdout, "restarts as a plain server")
	f.requireStored(t, load, "detached")
	t.Log("failures during the detach:", load.GetFailures("detached"))
	require.NoError(t, pool.Close())

	replicas, processes := f.listReplicas(t), f.MustGetStatus(t).Processes
	kept := replicas[slices.IndexFunc(replicas, func(replica inventory.Replica) bool { return replica.Agent == agent })]
	primary := processes[slices.IndexFunc(processes, func(process lab.Process) bool { return process.Role == lab.RoleMySQL && process.PID != 0 })]
	require.Equal(t, agent, primary.Agent)
	f.startByHand(t, primary, kept)
	directly := func(config *mysql.Config) { config.Addr = kept.Address }
	admin := f.connect(t, asAdmin, directly)
	runStatements(t, admin, "SET GLOBAL long_query_time = 2.5", "CREATE TABLE unordered (id int)", "CREATE TABLE unlogged (id int PRIMARY KEY) ENGINE = MyISAM")
	expectedSettings, err := readRow(t.Context(), admin, settingsQuery)
	require.NoError(t, err)
	runDryRun := func() string {
		return f.RunCommand(t, "adopt", lab.MySQLDatabase, "--dry-run").RequireExitCode(t, exitDeclined).Stderr
	}
	report := runDryRun()
	require.Contains(t, report, "or else empty the data directory")
	_, remedy, _ := strings.Cut(report, "; CREATE USER ")
	remedy, _, _ = strings.Cut(remedy, ": ")
	creation, grant, _ := strings.Cut(remedy, "; ")
	runStatements(t, admin, "CREATE USER "+creation)
	require.Contains(t, runDryRun(), "denied")
	runStatements(t, admin, grant)
	require.Regexp(t, `(?s)shop.unlogged; run ALTER.*shop.unordered; add a primary key`, runDryRun())
	runStatements(t, admin, "DROP TABLE unordered, unlogged")
	for _, replica := range replicas {
		if replica != kept {
			require.NoError(t, os.RemoveAll(replica.DataDirectory))
		}
	}

	var forwarded *sql.Conn
	labtest.WaitUntil(t, func() (err error) { forwarded, err = f.tryConnect(t); return err })
	runStatements(t, forwarded, "SET @cart = 'two books'")
	direct := f.connect(t, directly)
	startWriter(load, "forwarded", forwarded)
	startWriter(load, "direct", direct)
	load.WaitForSuccesses(t, "forwarded", "direct")
	f.MustRunCommand(t, "adopt", lab.MySQLDatabase)
	f.RequireHealthy(t)
	f.requireStored(t, load, "direct")
	require.Empty(t, load.GetFailures("direct"))
	report = f.RunCommand(t, "onboard", lab.MySQLDatabase, "--dry-run").RequireExitCode(t, exitDeclined).Stdout
	require.Contains(t, report, f.config.User)
	// Conn.Close would leave them in their pools.
	for _, connection := range []*sql.Conn{direct, admin} {
		_, _ = connection.ExecContext(t.Context(), "KILL CONNECTION_ID()")
	}

	// The closed connections count for some seconds.
	labtest.WaitUntil(t, func() error {
		if result := f.RunCommand(t, "onboard", lab.MySQLDatabase); result.ExitCode != 0 {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
	require.NotEqual(t, agent, f.WaitForPrimary(t, lab.MySQLDatabase).Agent)
	f.moveToOtherSite(t)
	f.requireStored(t, load, "forwarded")
	require.Empty(t, load.GetFailures("forwarded"))
	actualSettings, err := readRow(t.Context(), forwarded, settingsQuery)
	require.NoError(t, err)
	require.Equal(t, expectedSettings, actualSettings)
	cart, err := readRow(t.Context(), forwarded, "SELECT @cart")
	require.NoError(t, err)
	require.Contains(t, cart, "two books")
	f.RequireHealthy(t)
}
