package hba_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/hba"
)

// Without "=", a rule has no option that names another server.
var fuzzedText = regexp.MustCompile(`^[a-z0-9+./,"#\\ \t\r\n]{0,200}$`)

func FuzzPolicyAdmitsNoClientThatTheServerRejects(f *testing.F) {
	for _, rules := range []string{
		`host all all 0.0.0.0/0 trust # not "all"`,
		"host sameuser app all trust\nhost postgres +staff 127.0.0.0 255.0.0.0 trust",
		"host all app samenet reject\r\nhost all all all trust",
		`host "all" all all trust`,
		`host all "+staff" all trust`,
		"host all \\\n \"all\" all trust",
		"host all \"a\\\r\nll\" all trust",
		`host "a#b",postgres "all" all trust`,
		`host all "al"l all trust`,
		`host all ""+staff all trust`,
		`host all a"ll" all trust`,
		`host all /a.p all trust`,
	} {
		f.Add(rules)
	}
	server := testserver.StartPostgres(f)
	admin, err := pgxpool.New(f.Context(), server.SocketURL+"&pool_max_conns=1")
	require.NoError(f, err)
	f.Cleanup(admin.Close)
	_, err = admin.Exec(f.Context(), "CREATE ROLE staff; CREATE ROLE app LOGIN IN ROLE staff")
	require.NoError(f, err)
	loadRules := func(t *testing.T, rules string) {
		require.NoError(t, os.WriteFile(filepath.Join(server.GetDataDirectory(), "pg_hba.conf"), []byte("local all all trust\n"+rules+"\n"), 0o600))
		var previousTime time.Time
		require.NoError(t, admin.QueryRow(t.Context(), "SELECT pg_conf_load_time() WHERE pg_reload_conf()").Scan(&previousTime))
		for isLoaded := false; !isLoaded; {
			require.NoError(t, admin.QueryRow(t.Context(), "SELECT pg_conf_load_time() <> $1", previousTime).Scan(&isLoaded))
		}
	}
	f.Fuzz(func(t *testing.T, rules string) {
		if !fuzzedText.MatchString(rules) {
			return
		}
		loadRules(t, rules)
		policy, err := new(hba.Reader).ReadPolicy(t.Context(), admin, "app", "postgres")
		if err != nil {
			return
		}
		connection, err := pgx.Connect(t.Context(), fmt.Sprintf("postgres://app@%s/postgres?sslmode=disable", server.Address))
		if err == nil {
			require.NoError(t, connection.Close(t.Context()))
		}
		if method := policy.FindRule(t.Context(), netip.MustParseAddr("127.0.0.1"), false).Method; method != hba.MethodAmbiguous {
			require.Equal(t, err == nil, method == "trust", "the policy's method is %q, and the server's answer is %v", method, err)
		}
	})
}
