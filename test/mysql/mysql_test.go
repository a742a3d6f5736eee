// Package mysql_test moves a MySQL under stock clients, in one batch with a PostgreSQL and a Redis.
package mysql_test

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

const batchName = "stores"

var members = []string{estate.OrdersDatabase, estate.PaymentsDatabase, estate.CatalogCache, lab.MySQLDatabase}

func TestMain(m *testing.M) { labtest.RunTests(m) }

type fixture struct {
	*labtest.Lab
	controls  *client.Client
	config    *mysql.Config
	authority *testserver.Authority
}

// startFixture starts a lab whose MySQL has a certificate for clients.
func startFixture(t *testing.T, editResource func(*inventory.Resource)) *fixture {
	f := &fixture{authority: testserver.NewAuthority(t)}
	f.Lab = labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, HasMySQL: true, EditInventory: func(inv *inventory.Inventory) {
		resource := &inv.Resources[slices.IndexFunc(inv.Resources, func(resource inventory.Resource) bool { return resource.Name == lab.MySQLDatabase })]
		f.authority.EnableClientTLS(inv, resource)
		editResource(resource)
	}})
	var err error
	f.config, err = labtest.BuildMySQLConfig(f.GetURL(lab.MySQLDatabase, lab.North))
	require.NoError(t, err)
	f.controls, err = client.Load(f.GetClientConfigPath())
	require.NoError(t, err)
	t.Cleanup(f.controls.Close)
	return f
}

func TestMySQL(t *testing.T) {
	if err := labtest.CheckMySQL(t); err != nil {
		t.Skip(err)
	}
	f := startFixture(t, func(*inventory.Resource) {})
	plan := &domain.Plan{FormatVersion: domain.PlanFormatVersion, Batches: []domain.Batch{{Name: batchName, Members: members}}}
	f.runUntilDone(t, api.Command{Kind: api.CommandApply, Plan: plan})
	runStatements(t, f.connect(t, asAdmin), "CREATE TABLE visits (id serial PRIMARY KEY, client text NOT NULL)",
		"CREATE TABLE entries (client varchar(20), id bigint, PRIMARY KEY (client, id))")

	t.Run("logins", f.testLogins)
	t.Run("stock clients keep their connections while a mixed batch moves and returns", f.testClients)
	t.Run("a session moves with its state or is closed", f.testSessionState)
	t.Run("no write is lost while the primary's agent restarts", f.testAgentRestart)
	t.Run("a detached server is adopted while it runs, and moved", f.testDetachAndAdoption)
}

func (f *fixture) moveToOtherSite(t *testing.T) {
	site := lab.North
	if f.WaitForPrimary(t, lab.MySQLDatabase).Site == site {
		site = lab.Ridge
	}
	f.runUntilDone(t, api.Command{Kind: api.CommandHandoff, Resource: lab.MySQLDatabase, Site: site})
}

// runUntilDone repeats a command that a busy test host has declined or aborted.
func (f *fixture) runUntilDone(t *testing.T, command api.Command) {
	labtest.WaitUntil(t, func() error {
		result, err := f.controls.RunCommand(t.Context(), command, nil)
		return cmp.Or(err, result.GetError())
	})
}

// awaitDryRun repeats a dry run until its report has each of expectedTexts. A busy test host can end one before it examines the sessions.
func (f *fixture) awaitDryRun(t *testing.T, expectedTexts ...string) {
	labtest.WaitUntil(t, func() error {
		result := f.RunCommand(t, "resource", "handoff", lab.MySQLDatabase, "--to", string(lab.Ridge), "--dry-run")
		for _, expected := range expectedTexts {
			if report := result.Stdout + result.Stderr; !strings.Contains(report, expected) {
				return fmt.Errorf("the dry run does not report %q: %s", expected, report)
			}
		}
		return nil
	})
}

func asAdmin(config *mysql.Config) {
	config.User, config.MultiStatements = toolchain.MySQLSuperuser, true
}

func withTLS(config *mysql.Config) { config.TLSConfig = "skip-verify" }

// tryConnect returns one connection through the proxy at north, which is never reopened.
func (f *fixture) tryConnect(t *testing.T, edits ...func(*mysql.Config)) (*sql.Conn, error) {
	config := f.config.Clone()
	for _, edit := range edits {
		edit(config)
	}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	pool := sql.OpenDB(connector)
	t.Cleanup(func() { _ = pool.Close() })
	connection, err := pool.Conn(t.Context())
	if err == nil {
		t.Cleanup(func() { _ = connection.Close() })
	}
	return connection, err
}

func (f *fixture) connect(t *testing.T, edits ...func(*mysql.Config)) *sql.Conn {
	connection, err := f.tryConnect(t, edits...)
	require.NoError(t, err)
	return connection
}

func (f *fixture) openPool(t *testing.T) *sql.DB {
	pool, err := labtest.OpenMySQL(f.GetURL(lab.MySQLDatabase, lab.North))
	require.NoError(t, err)
	t.Cleanup(func() { _ = pool.Close() })
	return pool
}

func runStatements(t *testing.T, connection *sql.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := connection.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
}

// readRow returns each value of the first row with its type.
func readRow(ctx context.Context, connection *sql.Conn, query string) (string, error) {
	rows, err := connection.QueryContext(ctx, query)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	types, _ := rows.ColumnTypes()
	values, pointers := make([]sql.NullString, len(types)), make([]any, len(types))
	for index := range values {
		pointers[index] = &values[index]
	}
	rows.Next()
	err = rows.Scan(pointers...)
	var texts []string
	for index, value := range values {
		texts = append(texts, fmt.Sprintf("%s %v", types[index].DatabaseTypeName(), value))
	}
	return strings.Join(texts, "\n"), cmp.Or(rows.Err(), err)
}

func (f *fixture) testLogins(t *testing.T) {
	runStatements(t, f.connect(t, asAdmin), `CREATE USER encrypted IDENTIFIED BY 'b' REQUIRE SSL; CREATE USER plain IDENTIFIED BY 'a', nopassword,
		subnet@'127.0.0.0/8' IDENTIFIED BY 'c', elsewhere@'192.0.2.%' IDENTIFIED BY 'd'`)
	for _, login := range []struct {
		user, password     string
		usesTLS, isRefused bool
	}{
		{user: "plain", password: "wrong", isRefused: true}, {user: "plain", password: "a"}, {user: "plain", password: "a"},
		{user: "plain", password: "wrong", usesTLS: true, isRefused: true}, {user: "plain", isRefused: true}, {user: "nopassword"},
		{user: "encrypted", password: "b", usesTLS: true}, {user: "encrypted", password: "b", isRefused: true},
		{user: "subnet", password: "c"}, {user: "elsewhere", password: "d", isRefused: true},
		// The lab's root@localhost has no password.
		{user: "root", isRefused: true},
	} {
		_, err := f.tryConnect(t, func(config *mysql.Config) {
			if config.User, config.Passwd, config.DBName = login.user, login.password, ""; login.usesTLS {
				withTLS(config)
			}
		})
		if login.isRefused {
			// A server answers for a missing account as for one with a random method, which may not be loaded.
			require.Regexp(t, `^Error (1045|1524) `, fmt.Sprint(err), "%+v", login)
		} else {
			require.NoError(t, err, "%+v", login)
		}
	}
	f.awaitDryRun(t, "elsewhere@192.0.2.%")
	runStatements(t, f.connect(t, asAdmin), "DROP USER subnet@'127.0.0.0/8', elsewhere@'192.0.2.%'")
}
