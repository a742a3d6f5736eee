package mysql_test

import (
	"bufio"
	"cmp"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/labtest"
	"siteshift.example/siteshift/test/mysql/workload"
)

const (
	sessionsPerDriver = 6
	// connectKind opens a session again. Its text is "tls" or empty.
	connectKind workload.Kind = "connect"
	// closedPattern matches error 1053, and what the drivers report for a connection that has ended between two requests.
	closedPattern = `^error (1053|2006|2013)$`
)

var (
	differentialSeed = flag.Uint64("differential-seed", 1, "the seed of TestDifferential")
	handoffCount     = flag.Int("differential-handoffs", 10, "the number of handoffs of TestDifferential")

	otherDefaults = map[string]string{
		"character_set_server": "latin1", "collation_server": "latin1_swedish_ci", "sql_mode": "STRICT_ALL_TABLES,NO_BACKSLASH_ESCAPES",
		"default-time-zone": "+09:00", "transaction_isolation": "READ-COMMITTED", "mysql_native_password": "ON",
	}
)

// sendFunc passes a request to the session called name of one driver, and returns the result in one line.
type sendFunc func(name string, request workload.Request) string

// sessionPair is a session through the proxy, and one at a stock server. Its name is that of its account and its schema.
type sessionPair struct {
	name, transport string
	direct, proxied sendFunc
	history         []string
	// effect is what the dry runs have announced for the last handoff.
	effect                                    domain.SessionEffect
	mayBlock, lacksAutocommit, mayBeImmovable bool
}

// TestDifferential sends the same random requests to a stock server and through the proxy, with handoffs and dry runs between them.
func TestDifferential(t *testing.T) {
	if err := labtest.CheckMySQL(t); err != nil {
		t.Skip(err)
	}
	labtest.RequireTool(t, "mysql-jdbc")
	labtest.RequireTool(t, "wordpress")
	f := startFixture(t, func(resource *inventory.Resource) { maps.Copy(resource.Settings, otherDefaults) })
	var options []string
	for name, value := range otherDefaults {
		options = append(options, "--"+name+"="+value)
	}
	stock := testserver.StartMySQL(t, f.config.Passwd, append(options, "--gtid-mode=ON", "--enforce-gtid-consistency=ON")...)
	pairs := f.createPairs(t, stock)
	random := rand.New(rand.NewPCG(*differentialSeed, 0))
	var requestCount, closeCount int
	runRound := func() {
		for _, pair := range pairs {
			for range 1 + random.IntN(8) {
				if requestCount++; !pair.compareRequest(t, workload.DrawRequest(random)) {
					closeCount++
					pair.connect(t)
				}
			}
			if pair.mayBlock && !pair.compareRequest(t, workload.Request{Kind: workload.Query, Text: "COMMIT"}) {
				pair.connect(t)
			}
			pair.mayBlock = pair.lacksAutocommit
		}
	}
	for range *handoffCount {
		runRound()
		f.runDryRun(t, pairs)
		runRound()
		// On a busy host, a dry run can pass over a session.
		effects := f.runDryRun(t, pairs)
		maps.Copy(effects, f.runDryRun(t, pairs))
		f.moveToOtherSite(t)
		for _, pair := range pairs {
			pair.effect = effects[pair.name]
			pair.history = append(pair.history, "handoff: "+string(pair.effect))
			if pair.effect == domain.SessionWillClose {
				closeCount++
				require.Regexp(t, closedPattern, pair.proxied(pair.name, workload.Request{Kind: workload.Query, Text: "DO 1"}), pair.formatHistory())
				pair.connect(t)
			}
		}
	}
	runRound()
	t.Logf("%d requests, %d closed sessions", requestCount, closeCount)
	for _, pair := range pairs {
		pair.connect(t)
		pair.compareRequest(t, workload.Request{Kind: workload.Query, Text: "SELECT * FROM items ORDER BY id"})
	}
	f.RequireHealthy(t)
	require.Contains(t, f.MustRunCommand(t, "verify", lab.MySQLDatabase).Stdout, "with 5 standbys, 0 differences")
}

// createPairs gives each driver accounts that require TLS, that use mysql_native_password without it, and that have the defaults.
func (f *fixture) createPairs(t *testing.T, stock *testserver.MySQL) (pairs []*sessionPair) {
	password := f.config.Passwd
	drivers := map[string]func(address string) sendFunc{
		"go": func(address string) sendFunc { return newGoDriver(t, address, password) },
		"php": func(address string) sendFunc {
			return startDriver(t, "php", "testdata/differential.php", address, password)
		},
		"jdbc": func(address string) sendFunc {
			return startDriver(t, "java", "-cp", "/usr/share/java/mariadb-java-client.jar", "testdata/Differential.java", address, password)
		},
	}
	admins := []executor{stock.Admin, f.connect(t, asAdmin)}
	for _, driverName := range slices.Sorted(maps.Keys(drivers)) {
		direct, proxied := drivers[driverName](stock.Address), drivers[driverName](f.config.Addr)
		for index := range sessionsPerDriver {
			pair := &sessionPair{name: fmt.Sprint(driverName, index), direct: direct, proxied: proxied, transport: []string{"tls", "", ""}[index%3]}
			identity := fmt.Sprintf([]string{"BY '%s' REQUIRE SSL", "WITH mysql_native_password BY '%s'", "BY '%s'"}[index%3], password)
			setup := fmt.Sprintf("CREATE USER %[1]s IDENTIFIED %[2]s; CREATE DATABASE %[1]s; GRANT ALL ON %[1]s.* TO %[1]s; USE %[1]s; ", pair.name, identity)
			for _, admin := range admins {
				_, err := admin.ExecContext(t.Context(), setup+strings.Join(workload.SchemaStatements, "; "))
				require.NoError(t, err)
			}
			pair.connect(t)
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// runDryRun returns the effect on each session that it names. Only one with immovable state may be closed.
func (f *fixture) runDryRun(t *testing.T, pairs []*sessionPair) map[string]domain.SessionEffect {
	site := map[domain.Site]domain.Site{lab.North: lab.Ridge, lab.Ridge: lab.North}[f.WaitForPrimary(t, lab.MySQLDatabase).Site]
	var reports []domain.SessionReport
	labtest.WaitUntil(t, func() error {
		result, err := f.controls.RunCommand(t.Context(), api.Command{Kind: api.CommandHandoff, Resource: lab.MySQLDatabase, Site: site, DryRun: true}, nil)
		if err = cmp.Or(err, result.GetError()); err == nil {
			reports = result.Handoffs[0].Sessions
		}
		return err
	})
	effects := map[string]domain.SessionEffect{}
	for _, pair := range pairs {
		pair.history = append(pair.history, "dry run")
		for _, report := range reports {
			if report.User == pair.name {
				require.True(t, report.Effect != domain.SessionWillClose || pair.mayBeImmovable, "%s\n%s", report, pair.formatHistory())
				effects[pair.name] = report.Effect
			}
		}
	}
	return effects
}

func (p *sessionPair) formatHistory() string { return p.name + ":\n" + strings.Join(p.history, "\n") }

// connect begins with the request whose escaping and character set depend on the greeting alone.
func (p *sessionPair) connect(t *testing.T) {
	p.history, p.effect, p.mayBlock, p.lacksAutocommit, p.mayBeImmovable = nil, "", false, false, false
	for _, request := range []workload.Request{{Kind: connectKind, Text: p.transport}, {Kind: workload.Escape, Text: `Zoë's D:\new`}} {
		expected := p.direct(p.name, request)
		require.NotContains(t, expected, "error", p.name)
		require.Equal(t, expected, p.proxied(p.name, request), p.name)
	}
}

// compareRequest returns false if the session has been closed, as a dry run has announced.
func (p *sessionPair) compareRequest(t *testing.T, request workload.Request) bool {
	p.history = append(p.history, fmt.Sprintf("%s %d %q", request.Kind, request.Slot, request.Text))
	p.mayBlock, p.mayBeImmovable = p.mayBlock || request.MayBlock, p.mayBeImmovable || request.IsImmovable
	if value, isAssignment := strings.CutPrefix(request.Text, "SET autocommit = "); isAssignment {
		p.lacksAutocommit = value == "0"
	}
	expected, actual := p.direct(p.name, request), p.proxied(p.name, request)
	if actual != expected && request.MayBeRejected && p.effect == domain.SessionAtRisk {
		require.Regexp(t, closedPattern, actual, p.formatHistory())
		// The stock server's session would keep its transaction until the driver's garbage is collected.
		p.direct(p.name, workload.Request{Kind: workload.Query, Text: "ROLLBACK"})
		return false
	}
	require.Equal(t, expected, actual, p.formatHistory())
	return true
}

func startDriver(t *testing.T, program string, arguments ...string) sendFunc {
	command := exec.Command(program, arguments...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) })
	lines := bufio.NewReader(output)
	return func(name string, request workload.Request) string {
		_, err := fmt.Fprintf(input, "%s %s %d %x\n", name, request.Kind, request.Slot, request.Text)
		require.NoError(t, err)
		line, err := lines.ReadString('\n')
		require.NoError(t, err, program)
		return strings.TrimSpace(line)
	}
}

// goSession is a session of Go's driver.
type goSession struct {
	pool       *sql.DB
	connection *sql.Conn
	statements map[int]*sql.Stmt
}

func newGoDriver(t *testing.T, address, password string) sendFunc {
	sessions := map[string]*goSession{}
	return func(name string, request workload.Request) string {
		if request.Kind == connectKind {
			config := mysql.NewConfig()
			config.Net, config.Addr, config.User, config.Passwd, config.DBName = "tcp", address, name, password, name
			config.MultiStatements, config.InterpolateParams, config.Logger = true, true, &mysql.NopLogger{}
			if request.Text != "" {
				withTLS(config)
			}
			connector, err := mysql.NewConnector(config)
			require.NoError(t, err)
			if previous := sessions[name]; previous != nil {
				_, _ = previous.connection.Close(), previous.pool.Close()
			}
			created := &goSession{pool: sql.OpenDB(connector), statements: map[int]*sql.Stmt{}}
			created.connection, err = created.pool.Conn(t.Context())
			require.NoError(t, err, name)
			t.Cleanup(func() { _, _ = created.connection.Close(), created.pool.Close() })
			sessions[name] = created
		}
		result, err := sessions[name].runRequest(t, request)
		if failure, isFromServer := errors.AsType[*mysql.MySQLError](err); isFromServer {
			return fmt.Sprint("error ", failure.Number)
		} else if err != nil {
			return "error 2013"
		}
		return result
	}
}

func (s *goSession) runRequest(t *testing.T, request workload.Request) (result string, err error) {
	var rows *sql.Rows
	switch ctx, prepared := t.Context(), s.statements[request.Slot]; {
	case request.Kind == workload.Query:
		rows, err = s.connection.QueryContext(ctx, request.Text)
	case request.Kind == workload.Escape:
		rows, err = s.connection.QueryContext(ctx, "SELECT ?", request.Text)
	case request.Kind == workload.Prepare:
		s.statements[request.Slot], err = s.connection.PrepareContext(ctx, request.Text)
	case request.Kind == workload.Execute && prepared != nil:
		rows, err = prepared.QueryContext(ctx, request.Text)
	case request.Kind == workload.Ping:
		err = s.connection.PingContext(ctx)
	}
	if rows == nil {
		return "", err
	}
	defer rows.Close()
	for hasResult := true; hasResult; hasResult = rows.NextResultSet() {
		names, _ := rows.Columns()
		values, pointers := make([]sql.NullString, len(names)), make([]any, len(names))
		for index := range values {
			pointers[index] = &values[index]
		}
		for result += fmt.Sprintf("%q", names); rows.Next(); result += fmt.Sprintf("%+v", values) {
			require.NoError(t, rows.Scan(pointers...))
		}
	}
	return result, rows.Err()
}
