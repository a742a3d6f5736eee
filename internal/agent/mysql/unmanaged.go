package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/session"
)

// This file has what concerns a server with its own listeners: before an adoption, until its first restart, and after a detach.

// HasOwnListeners reports whether clients can reach the server without the agent.
func (e *Engine) HasOwnListeners() bool {
	running := e.server.Load()
	return running != nil && running.HasOwnListeners
}

// findProcess returns the zero value if no server runs in the data directory.
func (e *Engine) findProcess() (engine.ProcessID, error) {
	pid := engine.FindProcessIn(e.Replica.DataDirectory, processName)
	if pid == 0 {
		return engine.ProcessID{}, nil
	}
	return e.Process.Identify(pid)
}

// findSocketPath returns the Unix socket on which process pid speaks the classic protocol.
func findSocketPath(pid int) (string, error) {
	const listeningFlag = 1 << 16
	process, err := procfs.NewProc(pid)
	if err != nil {
		return "", err
	}
	targets, err := process.FileDescriptorTargets()
	if err != nil {
		return "", err
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return "", err
	}
	sockets, err := filesystem.NetUNIX()
	if err != nil {
		return "", err
	}
	for _, socket := range sockets.Rows {
		if socket.Flags == listeningFlag && !strings.HasSuffix(socket.Path, "mysqlx.sock") && slices.Contains(targets, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			if !strings.HasPrefix(socket.Path, "/") {
				return fmt.Sprintf("/proc/%d/cwd/%s", pid, socket.Path), nil
			}
			return socket.Path, nil
		}
	}
	return "", fmt.Errorf("process %d does not listen on a Unix socket yet", pid)
}

// connectUnmanaged changes nothing in the server. It keeps the pools of one process, since the gate's sessions use them.
func (e *Engine) connectUnmanaged(ctx context.Context) (*server, error) {
	e.connectMutex.Lock()
	defer e.connectMutex.Unlock()
	if running := e.server.Load(); running != nil && running.HasOwnListeners {
		if current, _ := e.Process.Identify(running.Process.PID); current == running.Process {
			return running, nil
		}
	}
	id, err := e.findProcess()
	if err != nil || id.PID == 0 {
		return nil, cmp.Or(err, errNotRunning)
	}
	run := serverRun{Process: id, HasOwnListeners: true, Address: e.Replica.Address}
	if run.SocketPath, err = findSocketPath(id.PID); err != nil {
		return nil, err
	}
	if !engine.IsListening(id.PID, run.Address) {
		return nil, fmt.Errorf("process %d does not listen on %s; correct the replica's address", id.PID, run.Address)
	}
	running, err := e.logInUnmanaged(ctx, run)
	if err != nil {
		return nil, err
	}
	if running.Defaults, err = session.ReadDefaults(ctx, running.Inspector); err != nil {
		running.close()
		return nil, fmt.Errorf("read the Performance Schema as %s: %w", running.User, err)
	}
	running.UUID = running.Defaults["server_uuid"]
	running.isReady.Store(true)
	if previous := e.server.Swap(running); previous != nil {
		previous.close()
	}
	return running, nil
}

// logInUnmanaged tries the account that the agent has used last on this data, and then admin_user.
func (e *Engine) logInUnmanaged(ctx context.Context, run serverRun) (*server, error) {
	account, err := user.Current()
	if err != nil {
		return nil, err
	}
	accounts := []serverRun{{User: cmp.Or(e.Resource.AdminUser, account.Username)}}
	if stored, err := e.readRun(); err == nil {
		accounts = slices.Insert(accounts, 0, stored.serverRun)
	}
	for _, candidate := range accounts {
		run.User, run.Password = candidate.User, candidate.Password
		running := connectServer(run)
		if err = running.admin.PingContext(ctx); err == nil {
			return running, nil
		}
		running.close()
	}
	return nil, fmt.Errorf("the agent cannot log in at %s; run INSTALL PLUGIN auth_socket SONAME 'auth_socket.so'; "+
		"CREATE USER '%[2]s'@localhost IDENTIFIED WITH auth_socket AS '%[3]s'; GRANT ALL ON *.* TO '%[2]s'@localhost: %[4]w", run.SocketPath, run.User, account.Username, err)
}

// QueryMemberState returns the role of a server with another manager. It connects to none unless mayConnect is set.
func (e *Engine) QueryMemberState(ctx context.Context, mayConnect bool) (state api.MemberState, err error) {
	running, err := e.getReadyServer()
	if mayConnect {
		running, err = e.connectUnmanaged(ctx)
	}
	if err != nil {
		return state, err
	}
	err = running.admin.QueryRowContext(ctx, `SELECT
		@@global.read_only OR EXISTS (SELECT 1 FROM performance_schema.replication_connection_status WHERE SERVICE_STATE <> 'OFF'),
		EXISTS (SELECT 1 FROM performance_schema.threads WHERE PROCESSLIST_COMMAND LIKE 'Binlog Dump%')`).Scan(&state.IsStandby, &state.HasReplicationHistory)
	if err != nil {
		running.closeIdleConnections()
	}
	state.IsPrimary = err == nil && !state.IsStandby
	return state, err
}

// listOwnConnections omits those of the gate, and those of the agent on the socket.
func (s *server) listOwnConnections(ctx context.Context) ([]engine.Connection, error) {
	// A session of the gate that ends during the query has no attributes, but is missing from the second result.
	first, err := s.queryConnections(ctx)
	if len(first) == 0 {
		return nil, err
	}
	second, err := s.queryConnections(ctx)
	return slices.DeleteFunc(first, func(connection engine.Connection) bool { return !slices.Contains(second, connection) }), err
}

func (s *server) queryConnections(ctx context.Context) (connections []engine.Connection, err error) {
	rows, err := s.admin.QueryContext(ctx, `SELECT t.PROCESSLIST_ID, t.PROCESSLIST_USER, IF(CONNECTION_TYPE = 'Socket', '', CONCAT(PROCESSLIST_HOST, ':0')), COALESCE(a.program, '')
		FROM performance_schema.threads t LEFT JOIN (
			SELECT PROCESSLIST_ID, MAX(ATTR_NAME = ?) is_gate, MAX(IF(ATTR_NAME = 'program_name', ATTR_VALUE, NULL)) program
			FROM performance_schema.session_connect_attrs GROUP BY PROCESSLIST_ID) a USING (PROCESSLIST_ID)
		WHERE CONNECTION_TYPE IS NOT NULL AND PROCESSLIST_USER IS NOT NULL AND PROCESSLIST_HOST IS NOT NULL AND a.is_gate IS NOT TRUE
		AND NOT (CONNECTION_TYPE = 'Socket' AND PROCESSLIST_USER = ?)`, session.GateAttribute, s.User)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var connection engine.Connection
		if err := rows.Scan(&connection.ID, &connection.User, &connection.Address, &connection.Application); err != nil {
			return nil, err
		}
		connections = append(connections, connection)
	}
	return connections, rows.Err()
}

// ListConnections implements engine.Adopter.
func (e *Engine) ListConnections(ctx context.Context) ([]engine.Connection, error) {
	if running := e.server.Load(); running != nil && running.HasOwnListeners {
		return running.listOwnConnections(ctx)
	}
	return e.direct.listConnections(), nil
}

// TerminateConnection implements engine.Adopter.
func (e *Engine) TerminateConnection(ctx context.Context, connection engine.Connection) error {
	running := e.server.Load()
	if running == nil || !running.HasOwnListeners {
		e.direct.closeConnection(connection.ID)
		return nil
	}
	return running.killThread(ctx, strconv.FormatInt(connection.ID, 10))
}

// CheckAutoAdoption returns an error for a running server, which an automatic adoption would kill.
func (e *Engine) CheckAutoAdoption() error {
	id, err := e.findProcess()
	if id.PID != 0 {
		return errors.New("a server runs on the data; use `siteshift adopt`")
	}
	return err
}
