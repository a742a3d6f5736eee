package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/loopback"
)

func TestSessionsOfAServerWithOtherDefaults(t *testing.T) {
	s := startServer(t, "--character-set-server=latin1", "--collation-server=latin1_swedish_ci", "--sql-mode=STRICT_TRANS_TABLES,NO_BACKSLASH_ESCAPES",
		"--default-time-zone=+09:00", "--mysql-native-password=ON", "--performance-schema-instrument=wait/%=OFF", "--performance-schema-instrument=memory/%=OFF")
	s.runStatements(t, "CREATE TABLE shop.customers (id int PRIMARY KEY, fax text); INSERT INTO shop.customers VALUES (1, 'none')")
	t.Run("each variable has a class", s.testVariableClasses)
	t.Run("the greeting is the server's", s.testGreeting)
	t.Run("a dry run names what cannot move", s.testImmovableState)
	t.Run("a disabled instrument hides no lock", s.testDisabledInstrument)
	t.Run("variables outlast a change of the defaults", s.testChangedDefaults)
	t.Run("a statement that cannot be prepared fails only when it is used", s.testStaleStatement)
	t.Run("a lost savepoint commits nothing", s.testHiddenSavepoint)
	t.Run("a state of the previous release is restored", s.testPreviousState)
	t.Run("each method of authentication works without TLS", s.testMethods)
	t.Run("a dry run names a login that is no longer valid", s.testChangedAccounts)
	t.Run("a dry run names a revoked role or schema", s.testRevokedGrants)
	t.Run("the account for the client's address decides", s.testSpecificAccount)
	t.Run("a variable of generated columns cannot stay changed", s.testTableVariables)
	t.Run("CONNECTION_ID() changes, as a dry run says", s.testConnectionID)
	t.Run("KILL accepts a CONNECTION_ID() of an earlier server", s.testKillByEarlierID)
	t.Run("the gate has no binary log and no change of the user", s.testUnsupportedCommands)
	t.Run("replies equal those of a direct connection", s.testDifferential)
	t.Run("a marker does not show in any reply", s.testMarkers)
}

func (s *testServer) testVariableClasses(t *testing.T) {
	c := s.connect(t)
	found, err := c.session.inspectThread(variablesQuery)
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Collect(maps.Keys(variableClasses)), slices.Collect(maps.Keys(found.variables)))
	for name := range referenceValues {
		result := c.query("SET " + formatAssignment(name, found.variables[name]))
		require.Regexp(t, map[variableClass]string{classMoving: "^$", classPrivileged: "^error 1227 "}[variableClasses[name]], result, name)
	}
}

func (s *testServer) readGreeting(t *testing.T) mysqlwire.Greeting {
	greeting, err := s.driver.readGreeting(t.Context(), func() (net.Conn, error) { return net.Dial("tcp", s.address) })
	require.NoError(t, err)
	return greeting
}

func (s *testServer) testUnsupportedCommands(t *testing.T) {
	const commandChangeUser, codeUnknownCommand = 0x11, 1047
	for _, command := range []byte{commandChangeUser, mysqlwire.CommandBinlogDump} {
		reply, err := s.connect(t).exchange(command, "shop\x00\x00shop\x00")
		require.NoError(t, err)
		knownbug.Expect(t, "D92", mysqlwire.DecodeError(reply[mysqlwire.HeaderSize:]).Code == codeUnknownCommand, "the command is unknown")
	}
}

func TestKnownBugADrainHoldsAKill(t *testing.T) {
	s := &Session{state: state{Phase: loggedIn}}
	knownbug.Expect(t, "T69", !s.MayUnblockOthers(mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, "KILL QUERY 7")), "the drain does not let it pass")
}

func (s *testServer) testGreeting(t *testing.T) {
	const latin1 = 8
	s.beginRun(t)
	greeting := s.readGreeting(t)
	require.Equal(t, byte(latin1), greeting.Collation)
	require.Equal(t, uint16(mysqlwire.StatusAutocommit|mysqlwire.StatusNoBackslashEscapes), greeting.Status)
	require.Equal(t, s.server.Defaults["version"], greeting.Version)

	startup := mysqlwire.Startup{Login: buildLogin("shop", "", 0), Collation: greeting.Collation, Status: greeting.Status}
	_, err := s.tryConnect(t, startup, "192.0.2.7")
	require.NoError(t, err)

	s.runStatements(t, "SET GLOBAL autocommit = 0")
	startup.Status = s.readGreeting(t).Status
	c, err := s.tryConnect(t, startup, "192.0.2.7")
	s.runStatements(t, "SET GLOBAL autocommit = 1")
	require.NoError(t, err)
	require.Equal(t, s.server.greeting.Load().Status, startup.Status, "that of the server's own greeting")
	require.NoError(t, c.move())
	require.Equal(t, "0", c.query("SELECT @@autocommit"))

	s.runStatements(t, "SET GLOBAL sql_mode = ''")
	defer s.runStatements(t, "SET GLOBAL sql_mode = '"+s.server.Defaults["sql_mode"]+"'")
	require.Equal(t, uint16(mysqlwire.StatusAutocommit), s.readGreeting(t).Status)
	_, err = s.tryConnect(t, startup, "192.0.2.7")
	require.ErrorContains(t, err, "error 1053")
}

func (s *testServer) testImmovableState(t *testing.T) {
	cases := map[string]string{
		"DO GET_LOCK('job', 0)": "blocks: a lock", "LOCK TABLES customers READ": "blocks: a lock", "HANDLER customers OPEN": "blocks: a lock",
		"PREPARE named FROM 'DO 1'": "closes: a statement of PREPARE", "SET @large = REPEAT('a', 600000)": "closes: user variables",
		"SET session_track_schema = OFF": "closes: session_track_schema", "CREATE DATABASE doomed; USE doomed; DO 1": "closes: a default schema",
		"SET autocommit = 0; SAVEPOINT a": errInTransaction.Error(), "XA START 'a'": errInTransaction.Error(),
	}
	for _, engine := range []string{"InnoDB", "MEMORY", "MyISAM", "MERGE", "CSV", "ARCHIVE", "BLACKHOLE"} {
		cases["CREATE TEMPORARY TABLE scratch (id int NOT NULL) ENGINE = "+engine] = "closes: a temporary table"
	}
	s.runStatements(t, "GRANT ALL ON doomed.* TO shop")
	for statements, expected := range cases {
		c := s.connect(t, statements)
		s.runStatements(t, "DROP DATABASE IF EXISTS doomed")
		s.server.instrumentation.readAt = time.Time{}
		err := c.predict()
		if immovable, isImmovable := errors.AsType[*gatewire.ImmovableError](err); isImmovable {
			err = errors.New(map[bool]string{true: "blocks: ", false: "closes: "}[immovable.IsBlocking] + immovable.Reason)
		}
		require.ErrorContains(t, err, expected, statements)
		if expected == "closes: a temporary table" {
			require.Empty(t, c.query("DROP TEMPORARY TABLE scratch"))
			s.server.instrumentation.readAt = time.Time{}
			require.NoError(t, c.move(), statements)
		}
		c.close()
	}
}

func (s *testServer) testDisabledInstrument(t *testing.T) {
	c := s.connect(t)
	s.runStatements(t, "UPDATE performance_schema.setup_instruments SET ENABLED = 'NO' WHERE NAME LIKE 'wait/%'")
	require.Equal(t, "1", c.query("SELECT GET_LOCK('hidden', 0)"))
	s.server.instrumentation.readAt = time.Time{}
	require.ErrorContains(t, c.predict(), "an instrument of the Performance Schema was disabled")
	require.NoError(t, s.connect(t).move())
}

func (s *testServer) testChangedDefaults(t *testing.T) {
	const query = "SELECT @@transaction_isolation, @@time_zone, @@wait_timeout, @@sql_auto_is_null, @@max_error_count"
	c := s.connect(t, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SET time_zone = '+09:00'")
	defer s.beginRun(t)
	defer s.runStatements(t, "SET GLOBAL transaction_isolation = DEFAULT, GLOBAL time_zone = '+09:00', GLOBAL wait_timeout = DEFAULT, GLOBAL sql_auto_is_null = 0, GLOBAL max_error_count = DEFAULT")
	require.NoError(t, c.move(func() {
		s.runStatements(t, "SET GLOBAL transaction_isolation = 'READ-COMMITTED', GLOBAL time_zone = '+01:00', GLOBAL max_error_count = 9")
		s.beginRun(t)
		s.runStatements(t, "SET GLOBAL wait_timeout = 500, GLOBAL sql_auto_is_null = 1")
	}))
	for range 2 {
		require.Equal(t, "REPEATABLE-READ +09:00 28800 0 9", c.query(query), "only an administrator can set the last one")
		require.NoError(t, c.move())
	}
}

func (s *testServer) testStaleStatement(t *testing.T) {
	c := s.connect(t)
	id, _, err := c.prepare("SELECT fax FROM customers WHERE id = ?")
	require.NoError(t, err)
	s.runStatements(t, "ALTER TABLE shop.customers RENAME COLUMN fax TO telefax")
	expected, err := c.execute(id, "1")
	require.NoError(t, err)
	require.Contains(t, string(expected), "Unknown column")
	require.Empty(t, c.query("USE information_schema"))
	for range 2 {
		require.NoError(t, c.move())
		actual, err := c.execute(id, "1")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, "Error 1054 Unknown column 'fax' in 'field list'", c.query("SHOW WARNINGS"))
	}
	s.runStatements(t, "ALTER TABLE shop.customers RENAME COLUMN telefax TO fax")
	actual, err := c.execute(id, "1")
	require.NoError(t, err)
	require.Contains(t, string(actual), "none")
	require.Equal(t, "information_schema", c.query("SELECT DATABASE()"))
}

func (s *testServer) testHiddenSavepoint(t *testing.T) {
	c := s.connect(t, "CREATE PROCEDURE begin_block() BEGIN COMMIT; SAVEPOINT nested; END", "SET autocommit = 0", "CALL begin_block()")
	require.NoError(t, c.move())
	require.Contains(t, c.session.Describe().Interruption, "savepoint")
	require.Empty(t, c.query("INSERT INTO customers (id) VALUES (2)"))
	require.Contains(t, c.query("ROLLBACK TO nested"), errSavepointLost.Error())
	c.close()
}

func (s *testServer) testTableVariables(t *testing.T) {
	for _, name := range tableVariableNames {
		c := s.connect(t, "SET "+name+" = DEFAULT", "SET "+name+" = 7; DO 1; SET "+name+" = DEFAULT")
		require.NoError(t, c.move())
		require.Contains(t, c.query("SET "+name+" = 7"), "closed with an error: siteshift: under a session's own "+name)
	}
}

func (s *testServer) testConnectionID(t *testing.T) {
	c := s.connect(t)
	previous := c.query("SELECT CONNECTION_ID()")
	require.Contains(t, c.session.Describe().Interruption, "CONNECTION_ID()")
	require.NoError(t, c.move())
	knownbug.Expect(t, "W63", c.query("SELECT CONNECTION_ID()") != previous, "CONNECTION_ID() has changed")
}

func (s *testServer) testKillByEarlierID(t *testing.T) {
	victim, bystander, killer := s.connect(t), s.connect(t), s.connect(t)
	earlierID := victim.query("SELECT CONNECTION_ID()")
	// The next server has given another of the victim's earlier ids to the bystander.
	takenID := bystander.session.connectionID
	victim.session.state.ConnectionIDs = append(victim.session.state.ConnectionIDs, takenID)
	state, err := victim.capture()
	require.NoError(t, err)
	// The gate delays the login of an idle session.
	victim.session, err = s.driver.createSession(t.Context(), driver.Endpoints{Client: victim.session.client}, state)
	require.NoError(t, err)
	require.Contains(t, killer.query(fmt.Sprint("KILL ", takenID)), "two sessions have had the id")
	require.NoError(t, victim.session.Restore(victim.dial))
	require.Contains(t, killer.query(fmt.Sprint("KILL ", takenID)), "two sessions have had the id")
	require.Equal(t, "1", bystander.query("SELECT 1"))

	// The old connection stands for one of another server.
	require.NoError(t, clock.WaitUntil(t.Context(), time.Millisecond, func() error {
		if result := killer.query("KILL " + earlierID); !strings.Contains(result, "two sessions") {
			require.Empty(t, result)
			return nil
		}
		return errors.New("the old connection has not ended")
	}))
	require.Contains(t, victim.query("SELECT 1"), "closed with an error")
	require.Empty(t, killer.query(fmt.Sprint("KILL ", takenID, " + 0")))
	require.Contains(t, bystander.query("SELECT 1"), "closed with an error")
}

func (s *testServer) testPreviousState(t *testing.T) {
	c := s.connect(t)
	previous := state{
		Phase: loggedIn, Startup: c.session.state.Startup, Password: testPassword, Account: "shop@%", Roles: "NONE", Context: parserContext{Schema: "shop"},
		Variables: map[string]string{
			"character_set_client": "latin1", "character_set_connection": "latin1", "character_set_results": "", "collation_connection": "latin1_bin",
			"sql_mode": "", "time_zone": "+03:00", trackedListName: "sql_mode,transaction_isolation",
		},
		Statements:  map[uint32]*statement{7: {Text: "SELECT CONCAT(?, COLLATION(''))", ParameterCount: 1, Context: parserContext{Schema: "shop", ClientCharset: "utf8mb4", Charset: "ascii"}}},
		IsDisturbed: true, FoundRows: "42",
	}
	encoded, err := previous.encode()
	require.NoError(t, err)
	c.session, err = s.driver.createSession(t.Context(), driver.Endpoints{Client: c.session.client}, encoded)
	require.NoError(t, err)
	require.NoError(t, c.session.Restore(c.dial))
	require.Contains(t, c.query("SELECT ROW_COUNT()"), errDiagnosticsLost.Error())
	require.Equal(t, "42 +03:00 latin1_bin latin1", c.query("SELECT FOUND_ROWS(), @@time_zone, @@collation_connection, @@character_set_connection"))
	reply, err := c.execute(7, "a ")
	require.NoError(t, err)
	require.Contains(t, string(reply), "a ascii_general_ci")
}

// logInByDriver uses the listener for direct clients, and returns the session that it has created.
func (s *testServer) logInByDriver(t *testing.T, user, password string) (*testClient, error) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	results := make(chan Relayed, 1)
	go func() {
		var relayed Relayed
		if socket, err := listener.Accept(); err == nil {
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			relayed, _ = s.driver.AcceptDirect(ctx, socket, true, func() (net.Conn, error) { return net.Dial("tcp", s.address) }) // The driver reports an error.
		}
		results <- relayed
	}()
	config := mysqldriver.NewConfig()
	config.Net, config.Addr, config.User, config.Passwd = "tcp", listener.Addr().String(), user, password
	connector, err := mysqldriver.NewConnector(config)
	require.NoError(t, err)
	connection, err := connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = connection.(io.Closer).Close() })
	relayed := <-results
	return &testClient{t: t, server: s, session: relayed.session, connection: relayed.Server}, nil
}

func (s *testServer) testMethods(t *testing.T) {
	for _, plugin := range []string{mysqlwire.PluginNative, mysqlwire.PluginCachingSHA2, "sha256_password"} {
		s.runStatements(t, fmt.Sprintf("CREATE USER %[1]s IDENTIFIED WITH %[1]s BY 'first'; ALTER USER %[1]s IDENTIFIED BY 'a second one of more than 32 bytes' RETAIN CURRENT PASSWORD", plugin))
		for _, password := range []string{"first", "a second one of more than 32 bytes"} {
			c, err := s.logInByDriver(t, plugin, password)
			require.NoError(t, err, plugin)
			require.Equal(t, plugin == mysqlwire.PluginNative, c.session.state.Password == "", "mysql_native_password needs no key of the server")
			require.NoError(t, c.move(), plugin)
			require.Equal(t, plugin+"@%", c.query("SELECT CURRENT_USER()"))
			c.close()
		}
		for _, password := range []string{"wrong", ""} {
			_, err := s.logInByDriver(t, plugin, password)
			require.ErrorContains(t, err, "1045", plugin)
		}
	}
}

func (s *testServer) testChangedAccounts(t *testing.T) {
	for change, isValid := range map[string]bool{
		"IDENTIFIED BY 'rotated' RETAIN CURRENT PASSWORD": true, "IDENTIFIED BY 'secret'": true,
		"IDENTIFIED BY 'rotated'": false, "ACCOUNT LOCK": false, "PASSWORD EXPIRE": false, "REQUIRE SSL": false,
	} {
		s.runStatements(t, "DROP USER IF EXISTS rotating; CREATE USER rotating IDENTIFIED BY 'secret'")
		c := s.connectAs(t, buildLogin("rotating", "", 0))
		s.runStatements(t, "ALTER USER rotating "+change)
		s.server.accounts.Clear()
		if err := c.move(); isValid {
			require.NoError(t, err, change)
		} else {
			require.ErrorContains(t, err, "a login that is no longer valid", change)
		}
	}
}

func (s *testServer) testSpecificAccount(t *testing.T) {
	s.runStatements(t, "CREATE USER staff IDENTIFIED BY 'secret', staff@'192.0.2.%' IDENTIFIED BY 'secret', staff@'192.0.2.9' IDENTIFIED BY 'other'",
		"CREATE USER staff@'192.0.2.128/25' IDENTIFIED BY 'secret'; GRANT SELECT ON shop.* TO staff, staff@'192.0.2.%', staff@'192.0.2.9'")
	for address, expected := range map[string]string{"198.51.100.1": "", "192.0.2.1": "", "192.0.2.9": "staff@192.0.2.9", "192.0.2.200": "staff@192.0.2.128/25"} {
		if _, err := s.tryConnect(t, mysqlwire.Startup{Login: buildLogin("staff", "", 0)}, address); expected == "" {
			require.NoError(t, err, address)
		} else {
			require.ErrorContains(t, err, "selects the account "+expected)
		}
	}
}
