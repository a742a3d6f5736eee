package session

import (
	"database/sql"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	testPassword = "secret"
	testTimeout  = 3 * time.Minute
)

// testServer is a stock server, which is both the old and the new primary of each session.
type testServer struct {
	address   string
	inspector *sql.DB
	server    *Server
	driver    *Driver
}

func startServer(t *testing.T, options ...string) *testServer {
	for name, value := range RequiredSettings {
		options = append(options, "--"+name+"="+value)
	}
	started := testserver.StartMySQL(t, testPassword, options...)
	s := &testServer{address: started.Address, inspector: started.Admin}
	s.driver = &Driver{GetServer: func() (*Server, error) { return s.server, nil }}
	s.beginRun(t)
	return s
}

// beginRun makes the driver take the server for another one, with the current global values.
func (s *testServer) beginRun(t *testing.T) {
	defaults, err := ReadDefaults(t.Context(), s.inspector)
	require.NoError(t, err)
	s.server = &Server{Inspector: s.inspector, Defaults: defaults}
}

func (s *testServer) runStatements(t *testing.T, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := s.inspector.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
}

// testClient speaks the protocol either to the server, or to a Session as the gate drives it.
type testClient struct {
	t        *testing.T
	server   *testServer
	isDirect bool
	// session only finds the ends of a direct client's replies.
	session    *Session
	connection net.Conn
}

func buildLogin(user, schema string, capabilities uint32) mysqlwire.Login {
	const multiResults = 3 << 17
	return mysqlwire.Login{User: user, Database: schema, Collation: mysqlwire.DefaultCollation, Capabilities: capabilities | multiResults | mysqlwire.ClientMultiStatements}
}

func (c *testClient) dial(*driver.DialOptions) (_ io.ReadWriter, err error) {
	c.close()
	if c.connection, err = net.Dial("tcp", c.server.address); err == nil {
		err = c.connection.SetDeadline(time.Now().Add(testTimeout))
	}
	return c.connection, err
}

func (c *testClient) close() {
	if c.connection != nil {
		_ = c.connection.Close()
	}
}

func (s *testServer) connectDirectly(t *testing.T, login mysqlwire.Login) *testClient {
	c := &testClient{t: t, server: s, isDirect: true, session: newIdleSession()}
	t.Cleanup(c.close)
	c.session.state.Startup.Login, c.session.server = login, s.server
	_, err := c.dial(nil)
	require.NoError(t, err)
	greeting, err := mysqlwire.ReadGreeting(c.connection)
	require.NoError(t, err)
	_, err = mysqlwire.LogIn(c.connection, greeting, login, testPassword, false)
	require.NoError(t, err)
	return c
}

func (s *testServer) tryConnect(t *testing.T, startup mysqlwire.Startup, address string) (*testClient, error) {
	c := &testClient{t: t, server: s}
	t.Cleanup(c.close)
	c.session, _ = s.driver.createSession(t.Context(), driver.Endpoints{Client: gatewire.Client{Address: netip.MustParseAddr(address)}}, nil)
	c.session.state.Phase, c.session.state.Startup, c.session.state.Password = awaitsServer, startup, testPassword
	return c, c.session.Restore(c.dial)
}

func (s *testServer) connectAs(t *testing.T, login mysqlwire.Login) *testClient {
	c, err := s.tryConnect(t, mysqlwire.Startup{Login: login}, "192.0.2.7")
	require.NoError(t, err)
	return c
}

// connect logs in as shop, and runs statements.
func (s *testServer) connect(t *testing.T, statements ...string) *testClient {
	c := s.connectAs(t, buildLogin("shop", "shop", 0))
	for _, statement := range statements {
		require.NotContains(t, c.query(statement), "error", statement)
	}
	return c
}

// exchange returns what the client receives for a request, or the reason for which the gate would close the session.
func (c *testClient) exchange(command byte, argument string) (reply []byte, err error) {
	input := mysqlwire.AppendCommand(nil, command, argument)
	for len(input) > 0 {
		size, output, err := c.session.ScanRequest(input)
		if err != nil && !errors.Is(err, driver.ErrReplyPending) {
			return nil, err
		}
		if c.isDirect {
			if size == 0 {
				c.session.replies, c.session.isUncertain = replyScanner{}, false
				continue
			}
			output = input
		}
		input = input[size:]
		part, err := c.sendRequests(output)
		if reply = append(reply, part...); err != nil {
			return reply, err
		}
	}
	return reply, nil
}

func (c *testClient) sendRequests(requests []byte) (reply []byte, err error) {
	_, err = c.connection.Write(requests)
	for buffer := make([]byte, 4096); err == nil && c.session.replies.phase != phaseNone; {
		var size int
		if size, err = c.connection.Read(buffer); err != nil {
			break
		}
		_, err = c.session.ScanReplies(buffer[:size])
		if c.isDirect {
			reply = append(reply, buffer[:size]...)
		} else {
			reply = append(reply, c.session.TakeRewrittenReplies(nil)...)
		}
	}
	return reply, err
}

// query returns the values of the first result, separated by spaces, or else the error.
func (c *testClient) query(text string) string {
	reply, err := c.exchange(mysqlwire.CommandQuery, text)
	if err != nil {
		return "closed with an error: " + err.Error()
	}
	result, err := mysqlwire.ReadResult(strings.NewReader(string(reply)), c.session.state.Startup.Login.Capabilities)
	if err != nil {
		return err.Error()
	}
	var values []string
	for _, row := range result.Rows {
		for _, value := range row {
			values = append(values, string(value))
		}
	}
	return strings.Join(values, " ")
}

// prepare returns the statement's id, which is 0 after an error. The reply has no id.
func (c *testClient) prepare(text string) (id uint32, reply []byte, err error) {
	if reply, err = c.exchange(mysqlwire.CommandPrepare, text); err == nil && reply[mysqlwire.HeaderSize] == mysqlwire.ReplyOK {
		id = binary.LittleEndian.Uint32(reply[mysqlwire.HeaderSize+1:])
		binary.LittleEndian.PutUint32(reply[mysqlwire.HeaderSize+1:], 0)
	}
	return id, reply, err
}

// execute runs a statement with one parameter.
func (c *testClient) execute(id uint32, parameter string) ([]byte, error) {
	const flagsAndTypes = "\x00\x01\x00\x00\x00" + "\x00\x01\xfd\x00"
	return c.exchange(mysqlwire.CommandExecute, string(mysqlwire.AppendText(append(binary.LittleEndian.AppendUint32(nil, id), flagsAndTypes...), parameter)))
}

var errInTransaction = errors.New("the session is in a transaction")

// predict does what a dry run does.
func (c *testClient) predict() error {
	if c.session.HasEmptyTransaction() {
		reply, err := c.sendRequests(c.session.EndEmptyTransaction())
		require.NoError(c.t, err)
		require.Empty(c.t, reply)
	}
	if !c.session.IsIdle() {
		return errInTransaction
	}
	return c.session.PredictCapture()
}

// capture does what a handoff does before it is aborted. A session that the prediction has passed must be captured.
func (c *testClient) capture() ([]byte, error) {
	if err := c.predict(); err != nil {
		return nil, err
	}
	encoded, err := c.session.Capture(c.connection)
	require.NoError(c.t, err)
	return encoded, nil
}

// move continues on a new connection, after it has called each of changes. A session that has been captured must be restored.
func (c *testClient) move(changes ...func()) error {
	encoded, err := c.capture()
	if err != nil {
		return err
	}
	for _, change := range changes {
		change()
	}
	c.session, err = c.server.driver.createSession(c.t.Context(), driver.Endpoints{Client: c.session.client}, encoded)
	require.NoError(c.t, err)
	require.NoError(c.t, c.session.Restore(c.dial))
	return nil
}
