package security

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const (
	canary = "canary4111111111111111"
	// errorCanary is in statements of the application that fail, which PostgreSQL logs by default.
	errorCanary = "failure4222222222222222"
)

// requireLogsWithout searches the logs of the nodes and of the servers that the agents run. Only a server may log errorCanary.
func (c cluster) requireLogsWithout(t *testing.T, texts ...string) (isErrorLogged bool) {
	nodeLogs, _ := filepath.Glob(filepath.Join(c.GetDirectory(), "logs", "*-[0-9].log"))
	serverLogs, _ := filepath.Glob(filepath.Join(c.GetDirectory(), "disks", "*-agent-*", "*.log"))
	require.Len(t, nodeLogs, len(c.inv.ListSubjects()))
	require.GreaterOrEqual(t, len(serverLogs), (len(c.inv.Agents)-1)*len(c.inv.Resources), "only one agent has lost its disk")
	for _, path := range slices.Concat(nodeLogs, serverLogs) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.Contains(string(content), errorCanary) {
			require.Contains(t, serverLogs, path)
			isErrorLogged = true
		}
		for line := range strings.Lines(string(content)) {
			if slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(line, text) }) {
				t.Errorf("%s: %s", path, line)
			}
		}
	}
	return isErrorLogged
}

func (c cluster) testLogs(t *testing.T) {
	databaseURL, err := url.Parse(c.GetURL(database, lab.North))
	require.NoError(t, err)
	password, _ := databaseURL.User.Password()
	connection := labtest.ConnectPostgres(t, databaseURL.String())
	executeSQL := func(sql string, arguments ...any) error {
		_, err := connection.Exec(t.Context(), strings.NewReplacer("CANARY", errorCanary, "STATE", canary).Replace(sql), arguments...)
		return err
	}
	require.NoError(t,
		executeSQL("CREATE TYPE brand AS ENUM ('CANARY'); CREATE TABLE cards (number text UNIQUE); INSERT INTO cards VALUES ('CANARY'); SET app.card = 'STATE'"))
	require.NoError(t, executeSQL("CREATE TEMPORARY TABLE cart AS SELECT 'STATE' AS number"))
	for _, sql := range []string{
		"INSERT INTO cards VALUES ('CANARY')", "SELECT 'CANARY'::int", "CANARY", "DO $$ BEGIN RAISE WARNING 'CANARY'; RAISE 'CANARY'; END $$",
	} {
		require.Error(t, executeSQL(sql))
	}
	require.Error(t, executeSQL("INSERT INTO cards VALUES ($1)", errorCanary))
	// The next gate fails to prepare this statement, with an error that quotes its literal.
	require.NoError(t, executeSQL("PREPARE stale AS SELECT 'CANARY'::brand; ALTER TYPE brand RENAME VALUE 'CANARY' TO 'other'"))
	databaseURL.User = url.UserPassword(databaseURL.User.Username(), canary)
	_, err = pgconn.Connect(t.Context(), databaseURL.String())
	require.Error(t, err)

	cacheConnection := c.connectCache(t)
	require.NoError(t, cacheConnection.Set(t.Context(), canary, canary, 0).Err())
	require.Error(t, cacheConnection.Do(t.Context(), canary, canary).Err())
	require.Error(t, cacheConnection.Auth(t.Context(), canary).Err())
	for _, path := range []string{"/checkout", "/" + canary} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			c.MustGetStatus(t).Ingress[lab.Ridge]+path+"?card="+canary, strings.NewReader(canary))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {canary}, "X-Session-Id": {canary}, "Baggage": {canary}}
		_ = checkResponse(http.DefaultClient.Do(request))
	}
	for _, s := range c.listSockets(t) {
		if s.network == "tcp" && s.process.Resource == "" && s.process.Role != lab.RoleLink {
			_, _ = exchangeBytes(s.address, nil, []byte(canary+"\r\n"), 20*time.Millisecond)
		}
	}

	for _, resource := range []string{database, cache} {
		c.MustRunCommand(t, "resource", "handoff", resource, "--to", "ridge")
	}
	_ = executeSQL("EXECUTE stale")
	require.Equal(t, canary, cacheConnection.Get(t.Context(), canary).Val())

	secrets := []string{canary, password, "siteshift-token-", "PRIVATE KEY"}
	for _, node := range c.inv.ListSubjects() {
		content, err := os.ReadFile(filepath.Join(c.GetCredentialDirectory(node.Name), identity.CredentialFile))
		require.NoError(t, err)
		_, key, _ := strings.Cut(string(content), "BEGIN PRIVATE KEY-----\n")
		secrets = append(secrets, key[48:64])
	}
	require.True(t, c.requireLogsWithout(t, secrets...), "the agent has disabled the server's logging of errors")
}
