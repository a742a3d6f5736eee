package mysql

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// adminUser can log in only over the Unix socket, and is not replicated.
	adminUser = "siteshift_agent"
	// The agent's two pools hold this many connections of max_connections each.
	adminConnectionCount = 4
	startPollInterval    = 20 * time.Millisecond
	// sourceServerID is that of the agent as a source. Every run of a server has a higher, random one, since a
	// replica ignores the transactions with its own.
	sourceServerID = 1
	sourceUUID     = "00000000-0000-0000-0000-000000000001"
	// captureServerID is that of the agent as a replica. mysqlbinlog has 1 by default.
	captureServerID = 0xFFFF_FE55
)

// server is one run of mysqld.
type server struct {
	session.Server
	serverRun
	id    uint32
	admin *sql.DB
	// baseline is that of storedRun.
	baseline atomic.Pointer[map[string]string]
	// restoreFailure describes what the last promotion could not restore.
	restoreFailure atomic.Pointer[string]
	// ownPacketLimit is the value of max_allowed_packet that raisePacketLimit has last replaced.
	ownPacketLimit  atomic.Pointer[string]
	isReady         atomic.Bool
	replay          atomic.Pointer[replayer]
	lifetime        context.Context
	endLifetime     context.CancelFunc
	backgroundTasks sync.WaitGroup

	// scratchMutex guards scratchCount, the number of open results of openScratchSession.
	scratchMutex sync.Mutex
	scratchCount int
}

// connectServer returns a server whose pools connect at their first use.
func connectServer(run serverRun) *server {
	s := &server{serverRun: run}
	s.admin, s.Inspector, s.NeedsTrackers = s.openPool(), s.openPool(), run.HasOwnListeners
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	return s
}

// newServerID ends with the number of the replica. That byte begins each UUID_SHORT(), which must fit a signed BIGINT, and differ on
// servers that have started in the same second.
func (e *Engine) newServerID() uint32 {
	index := slices.IndexFunc(e.Resource.Replicas, func(replica inventory.Replica) bool { return replica.Agent == e.Agent.Name })
	return (1+mathrand.Uint32N(1<<23))<<8 | uint32(index+1)
}

// newServer writes the file with which the server creates the agent's account, and then runs statements.
func (e *Engine) newServer(socketPath, statements string) (*server, error) {
	s := connectServer(serverRun{UUID: newUUID(), User: adminUser, Password: newPassword(), SocketPath: socketPath})
	s.id = e.newServerID()
	script := fmt.Sprintf(`SET SESSION sql_log_bin = OFF, transaction_read_only = OFF, autocommit = ON;
SET GLOBAL super_read_only = OFF;
CREATE USER IF NOT EXISTS %[1]s@localhost IDENTIFIED WITH caching_sha2_password BY '%[2]s';
ALTER USER %[1]s@localhost IDENTIFIED WITH caching_sha2_password BY '%[3]s' WITH MAX_USER_CONNECTIONS 1000 PASSWORD EXPIRE NEVER PASSWORD HISTORY 0 PASSWORD REUSE INTERVAL 0 DAY ACCOUNT UNLOCK;
GRANT ALL ON *.* TO %[1]s@localhost;
%[4]s`, adminUser, newPassword(), s.Password, statements)
	if err := errors.Join(os.MkdirAll(filepath.Dir(socketPath), 0o700), os.WriteFile(s.getInitFilePath(), []byte(script), 0o600)); err != nil {
		s.close()
		return nil, err
	}
	// The process id in the lock file of a killed server may belong to another process by now.
	_ = os.Remove(socketPath + ".lock")
	return s, nil
}

// newPassword satisfies any usual policy of validate_password: it has 48 characters of each class, and no four letters in a row.
func newPassword() string {
	var password strings.Builder
	for _, random := range (rand.Text() + rand.Text())[:48] {
		password.WriteString("Aa1-" + string(random))
	}
	return password.String()
}

func newUUID() string {
	var random [16]byte
	_, _ = rand.Read(random[:])
	return fmt.Sprintf("%x-%x-%x-%x-%x", random[:4], random[4:6], random[6:8], random[8:10], random[10:])
}

func (s *server) getInitFilePath() string { return s.SocketPath + ".sql" }

// buildAdminConfig overrides the global values that would change what the agent's statements do.
func (s *server) buildAdminConfig() *mysqldriver.Config {
	config := mysqldriver.NewConfig()
	config.Net, config.Addr, config.User, config.Passwd = "unix", s.SocketPath, s.User, s.Password
	config.InterpolateParams, config.Logger = true, &mysqldriver.NopLogger{}
	config.Params = map[string]string{
		"autocommit": "1", "transaction_read_only": "0", "sql_mode": "''", "sql_select_limit": "18446744073709551615", "max_execution_time": "0", "sql_big_selects": "1",
		"wait_timeout": "31536000", "lock_wait_timeout": "1", "information_schema_stats_expiry": "0", "show_gipk_in_create_table_and_information_schema": "1",
	}
	return config
}

func (s *server) openPool() *sql.DB {
	connector, _ := mysqldriver.NewConnector(s.buildAdminConfig()) // Only the name of a TLS configuration or of a key can be invalid.
	pool := sql.OpenDB(connector)
	pool.SetMaxOpenConns(adminConnectionCount)
	pool.SetMaxIdleConns(adminConnectionCount)
	return pool
}

// fillPools opens every connection of the pools, which the clients could otherwise take up to max_connections. A failure leaves the rest to their first use.
func (s *server) fillPools(ctx context.Context) {
	for _, pool := range []*sql.DB{s.admin, s.Inspector} {
		var connections []*sql.Conn
		for pool.Stats().OpenConnections < adminConnectionCount {
			connection, err := pool.Conn(ctx)
			if err != nil {
				break
			}
			connections = append(connections, connection)
		}
		for _, connection := range connections {
			_ = connection.Close()
		}
	}
}

// closeIdleConnections lets a GRANT take effect, since a connection keeps the global privileges of its login.
func (s *server) closeIdleConnections() {
	for _, pool := range []*sql.DB{s.admin, s.Inspector} {
		pool.SetMaxIdleConns(0)
		pool.SetMaxIdleConns(adminConnectionCount)
	}
}

func (s *server) close() {
	s.isReady.Store(false)
	s.endLifetime()
	s.backgroundTasks.Wait()
	_, _ = s.admin.Close(), s.Inspector.Close()
}

// prepareShutdown is close. A shutdown waits 2 s for an idle connection, and 10 s for a dump thread or for a source's greeting.
func (s *server) prepareShutdown() {
	ctx, cancel := context.WithTimeout(s.lifetime, time.Second)
	defer cancel()
	_, _ = s.endDumps(ctx), s.runStatements(ctx, "STOP REPLICA IO_THREAD") // After a failure, the shutdown takes longer.
	s.close()
}

// listDumps returns the connection ids of the captures.
func (s *server) listDumps(ctx context.Context) ([]string, error) {
	return s.listNames(ctx, "SELECT PROCESSLIST_ID FROM performance_schema.threads "+
		"WHERE PROCESSLIST_COMMAND = 'Binlog Dump' AND CONNECTION_TYPE = 'Socket' AND PROCESSLIST_USER = SUBSTRING_INDEX(USER(), '@', 1)")
}

// endDumps ends the threads of closed captures, which notice that only at their next event.
func (s *server) endDumps(ctx context.Context) error {
	ids, err := s.listDumps(ctx)
	for _, id := range ids {
		err = errors.Join(err, s.killThread(ctx, id))
	}
	return err
}

func (s *server) killThread(ctx context.Context, id string) error {
	const codeUnknownThread = 1094
	err := s.runStatements(ctx, "KILL "+id)
	if failure, isFromServer := errors.AsType[*mysqldriver.MySQLError](err); isFromServer && failure.Number == codeUnknownThread {
		return nil
	}
	return err
}

// awaitStart has no timeout, since a crash recovery can take any time.
func (s *server) awaitStart(ctx context.Context, process *engine.Process) error {
	for s.admin.PingContext(ctx) != nil {
		if process.GetPID() == 0 {
			return errors.New("the server has exited; see " + process.GetLogPath())
		}
		if err := clock.Sleep(ctx, startPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) runStatements(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := s.admin.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%.40s: %w", statement, err)
		}
	}
	return nil
}

func (s *server) readExecuted(ctx context.Context) (gtid.Set, error) {
	var text string
	if err := s.admin.QueryRowContext(ctx, "SELECT @@global.gtid_executed").Scan(&text); err != nil {
		return nil, err
	}
	return gtid.Parse(text)
}

func (s *server) readStatus(ctx context.Context, name string) (value string, err error) {
	err = s.admin.QueryRowContext(ctx, "SELECT VARIABLE_VALUE FROM performance_schema.global_status WHERE VARIABLE_NAME = ?", name).Scan(&value)
	return value, err
}

// readBinlogStatus returns the end of the binary log. The result is consistent only while nothing commits.
func (s *server) readBinlogStatus(ctx context.Context) (end binlogPosition, executed gtid.Set, err error) {
	var includedSchemas, excludedSchemas, executedText string
	if err := s.admin.QueryRowContext(ctx, "SHOW BINARY LOG STATUS").Scan(&end.fileName, &end.offset, &includedSchemas, &excludedSchemas, &executedText); err != nil {
		return end, nil, err
	}
	if includedSchemas+excludedSchemas != "" {
		return end, nil, errors.New("binlog-do-db or binlog-ignore-db keeps writes from the replicas; remove them")
	}
	end.serverUUID = s.UUID
	executed, err = gtid.Parse(executedText)
	return end, executed, err
}

// logIn opens a connection of the agent's account without a driver.
func (s *server) logIn(ctx context.Context) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", s.SocketPath)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	greeting, err := mysqlwire.ReadGreeting(connection)
	if err == nil {
		_, err = mysqlwire.LogIn(connection, greeting, mysqlwire.Login{User: s.User, Collation: mysqlwire.DefaultCollation}, s.Password, true)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}
