package direct_test

import (
	"bufio"
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/transport/link"
)

// startIdentServer names user as the owner of every connection, and returns its port.
func startIdentServer(t *testing.T, host, user string) int {
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(t, err)
	go link.ServeConnections(t.Context(), listener, func(_ context.Context, client net.Conn) {
		ports, _ := bufio.NewReader(client).ReadString('\n')
		_, _ = fmt.Fprintf(client, "%s : USERID : UNIX : %s\r\n", strings.TrimSpace(ports), user)
	})
	return listener.Addr().(*net.TCPAddr).Port
}

func TestALoginFollowsTheRuleOfItsRealClient(t *testing.T) {
	t.Parallel()
	f, authority := startFixture(t), testserver.NewAuthority(t)
	f.postgres.EnableTLS(t, authority)
	systemUser, err := user.Current()
	require.NoError(t, err)
	for _, role := range []string{"alice", "bob", "carol", "closed"} {
		f.executeSQL("CREATE ROLE " + role + " LOGIN REPLICATION PASSWORD 'secret'")
	}
	const rules = `# The operator's file.
local all alice peer map=people
local all bob peer
local all carol scram-sha-256
host all all 127.0.0.7/32 trust
host all all 127.0.0.8/32 ident map=people
hostssl all all 127.0.0.12/32 cert clientname=DN map=people
hostssl all all 127.0.0.13/32 cert clientname=DN
hostssl all alice 127.0.0.9/32 cert
hostssl all bob 127.0.0.9/32 cert map=people
hostssl all carol 127.0.0.9/32 scram-sha-256 clientcert=verify-ca
host replication alice 127.0.0.10/32 trust
host all all 127.0.0.11/32 scram-sha-256
`
	f.writeFile("pg_ident.conf", "people "+systemUser.Username+" alice\npeople /^(.*)@example$ \\1\n"+`people "CN=Zo\C3\AB,DC=a\,b" carol`)
	f.IdentPort = startIdentServer(t, "127.0.0.8", "bob@example")
	f.writeFile("pg_hba.conf", rules)
	withCertificate := func(name string, attributes ...pkix.AttributeTypeAndValue) string {
		// The attribute overrides Subject.CommonName, which names the files.
		commonName := pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{2, 5, 4, 3}, Value: name}
		issued := authority.IssueFromTemplate(&x509.Certificate{Subject: pkix.Name{CommonName: fmt.Sprint(name, len(attributes)), ExtraNames: append(attributes, commonName)}})
		return fmt.Sprintf(" sslmode=verify-full sslrootcert=%s sslcert=%s sslkey=%s", authority.CertificateFile, issued.CertificateFile, issued.KeyFile)
	}
	domainComponent := pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{0, 9, 2342, 19200300, 100, 1, 25}, Value: "a,b"}
	for _, login := range []struct{ source, parameters, expectedError string }{
		{"", "user=alice", ""},
		{"", "user=bob", "does not map"},
		{"", "user=postgres", "no entry"},
		{"", "user=carol password=secret", ""},
		{"", "user=carol password=wrong", "28P01"},
		{"127.0.0.6", "user=alice password=secret", "no entry"},
		{"127.0.0.7", "user=alice", ""},
		{"127.0.0.7", "user=closed", "direct access is closed"},
		{"127.0.0.7", "user=alice replication=on", "no entry"},
		{"127.0.0.8", "user=bob", ""},
		{"127.0.0.8", "user=postgres", "does not map"},
		{"127.0.0.12", "user=carol" + withCertificate("Zoë", domainComponent), ""},
		{"127.0.0.12", "user=carol" + withCertificate("Zoë"), "does not map"},
		{"127.0.0.13", "user=alice" + withCertificate("alice"), "does not map"},
		{"127.0.0.9", "user=alice", "no entry"},
		{"127.0.0.9", "user=alice sslmode=require", "requires a valid client certificate"},
		{"127.0.0.9", "user=alice" + withCertificate("alice"), ""},
		{"127.0.0.9", "user=alice" + withCertificate("bob"), "does not map"},
		{"127.0.0.9", "user=bob" + withCertificate("bob@example"), ""},
		{"127.0.0.9", "user=bob" + withCertificate("alice@example"), "does not map"},
		{"127.0.0.9", "user=carol password=secret channel_binding=require" + withCertificate("any"), ""},
		{"127.0.0.9", "user=carol password=wrong" + withCertificate("other"), "28P01"},
		{"127.0.0.10", "user=alice replication=true", ""},
		{"127.0.0.10", "user=alice replication=database", "no entry"},
		{"127.0.0.10", "user=alice dbname=replication", "no entry"},
		{"127.0.0.11", "user=alice password=secret", ""},
		{"127.0.0.11", "user=alice password=secret sslmode=require channel_binding=require", ""},
		{"127.0.0.11", "user=alice password=secret sslmode=require sslnegotiation=direct", ""},
		{"127.0.0.11", "user=alice password=wrong", "28P01"},
	} {
		if connection, err := f.connectFrom(login.source, login.parameters); login.expectedError != "" {
			assert.ErrorContains(t, err, login.expectedError, login)
		} else if assert.NoError(t, err, login) {
			assert.NoError(t, connection.PgConn().Exec(t.Context(), "SHOW port").Close(), login)
		}
	}

	connection, err := f.connectFrom("127.0.0.11", "user=alice password=secret sslmode=require")
	require.NoError(t, err)
	var description string
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT host(inet_client_addr()) || ' ' || ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()").Scan(&description))
	require.Equal(t, "127.0.0.11 true", description)
	connection, err = f.connectFrom("127.0.0.9", "user=alice"+withCertificate("alice"))
	require.NoError(t, err)
	require.Contains(t, f.ResolveClient(engine.Connection{ID: int64(connection.PgConn().PID())}).Address, "127.0.0.9:")
	content, err := os.ReadFile(f.DataDirectory + "/pg_hba.conf")
	require.NoError(t, err)
	require.Equal(t, rules, string(content))
}

func TestAnEncryptedKeyIsReadWithThePassphraseCommand(t *testing.T) {
	t.Parallel()
	issued := testserver.NewAuthority(t).IssueCertificate("server")
	f := startFixture(t)
	keyPath := f.DataDirectory + "/server.key"
	require.NoError(t, exec.Command("openssl", "pkey", "-in", issued.KeyFile, "-aes256", "-passout", "pass:100%", "-out", keyPath).Run())
	require.NoError(t, f.postgres.GetAccount().GrantOwnership(keyPath))
	f.executeSQL("ALTER SYSTEM SET ssl = on", "ALTER SYSTEM SET ssl_cert_file = '"+issued.CertificateFile+"'", "ALTER SYSTEM SET ssl_passphrase_command = 'echo 100%%'",
		"ALTER SYSTEM SET ssl_passphrase_command_supports_reload = on", "SELECT pg_reload_conf()")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := f.connectFrom("127.0.0.1", "user=postgres sslmode=require password="+f.postgres.Password)
		assert.NoError(t, err)
	}, time.Minute, 50*time.Millisecond)
}

func TestAReplyWaitsForTheBarrierAndAQueryCanBeCancelled(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	connection, err := f.connectFrom("127.0.0.1", "user=postgres password="+f.postgres.Password)
	require.NoError(t, err)
	_, err = connection.Exec(t.Context(), "CREATE EXTENSION dblink; SELECT dblink_exec('"+f.postgres.URL+"', 'CREATE TABLE linked ()'); TABLE linked")
	require.NoError(t, err)

	f.isUnsaved.Store(true)
	result, pending := make(chan error, 1), connection.PgConn().Exec(t.Context(), "SELECT pg_sleep(600)")
	go func() { result <- pending.Close() }()
	require.Eventually(t, func() bool {
		return f.Pool.QueryRow(t.Context(), "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").Scan() == nil
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, connection.PgConn().CancelRequest(t.Context()))
	require.Eventually(t, func() bool { return f.failureCount.Load() > 2 }, time.Minute, time.Millisecond)
	require.Empty(t, result)
	f.isUnsaved.Store(false)
	require.ErrorContains(t, <-result, "57014")
}

func TestALoginFollowsTheTerminationOfTheAgentsConnections(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for range 3 {
		connection, err := f.connectFrom("127.0.0.1", "user=postgres password="+f.postgres.Password)
		require.NoError(t, err)
		_, err = connection.Exec(t.Context(), "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'siteshift agent'")
		require.NoError(t, err)
	}
}
