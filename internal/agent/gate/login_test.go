package gate_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/hba"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/transport/link"
)

// gateRule admits the gate, which connects from 127.0.0.1. The clients use other loopback addresses.
const gateRule = "local all all trust\nhost all all 127.0.0.1/32 %s\n"

type loginFixture struct {
	postgresFixture
	authority *testserver.Authority
}

func createClientTLS(t *testing.T, authority *testserver.Authority) *clienttls.Server {
	issued := authority.IssueCertificate("proxy", "127.0.0.1")
	server, err := clienttls.NewServer(&inventory.ClientTLS{
		CertificateFile: issued.CertificateFile, KeyFile: issued.KeyFile, ClientCAFile: authority.CertificateFile,
		CRLFile: authority.RevokeCertificate(authority.IssueCertificate("revoked")),
	})
	require.NoError(t, err)
	return server
}

func startLoginFixture(t *testing.T) loginFixture {
	t.Parallel()
	server, authority := testserver.StartPostgres(t), testserver.NewAuthority(t)
	server.EnableTLS(t, authority)
	f := loginFixture{postgresFixture{startTLSFixture(t, buildPostgresConfig(t, server), createClientTLS(t, authority)), server}, authority}
	f.connectDirectly(`CREATE ROLE staff; CREATE ROLE team IN ROLE staff; CREATE USER alice PASSWORD 'pw' IN ROLE team; CREATE USER bob SUPERUSER PASSWORD 'pw';
		CREATE USER expired PASSWORD 'pw' VALID UNTIL '2001-01-01'; CREATE USER revoked; CREATE ROLE locked PASSWORD 'pw';
		SET password_encryption = md5; CREATE USER legacy PASSWORD 'pw'`, "CREATE DATABASE alice", "CREATE DATABASE staff")
	return f
}

// logIn connects to address from the loopback address source, with the settings of a connection string.
func (f loginFixture) logIn(address, source, settings string) (*pgx.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	config, err := pgx.ParseConfig(fmt.Sprintf("host=%s port=%s dbname=postgres sslmode=disable sslrootcert='' %s", host, port, settings))
	require.NoError(f, err)
	config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}).DialContext
	connection, err := pgx.ConnectConfig(f.Context(), config)
	if err == nil {
		f.Cleanup(func() { _ = connection.Close(context.Background()) })
	}
	return connection, err
}

// getOutcome returns "ok" or the error's SQLSTATE.
func getOutcome(connection *pgx.Conn, err error) string {
	if refusal, isRefused := errors.AsType[*pgconn.PgError](err); isRefused {
		return refusal.Code
	} else if err != nil {
		return err.Error()
	}
	_ = connection.Close(context.Background())
	return "ok"
}

func (f loginFixture) formatCertificate(name string) string {
	issued := f.authority.IssueCertificate(name)
	return fmt.Sprintf("sslmode=require sslcert=%s sslkey=%s", issued.CertificateFile, issued.KeyFile)
}

// The server trusts the gate here, so any login that the gate checked less strictly would succeed.
func TestLoginThroughTheProxyHasTheOutcomeOfADirectOne(t *testing.T) {
	f := startLoginFixture(t)
	f.server.WriteConfiguration(t, "pg_hba.conf", fmt.Sprintf(gateRule, "trust")+`
		host all alice 127.0.0.2/32 reject
		host all all 127.0.0.2/31 scram-sha-256
		hostssl all all 127.0.0.4/32 md5
		hostnossl all all 127.0.0.5 255.255.255.255 password
		host sameuser,replication all 127.0.0.6/32 trust
		host samerole all 127.0.0.6/32 scram-sha-256
		host all +staff 127.0.0.7/32 trust
		hostssl all all 127.0.0.8/32 cert
		hostssl all all 127.0.0.9/32 scram-sha-256 clientcert=verify-ca
		host all "/^l.*y$" 127.0.0.10/32 trust
		hostgssenc all all all trust
		host staff legacy samenet md5`)
	outcomeCounts := map[string]int{}
	for host := 2; host <= 11; host++ {
		for _, user := range []string{"alice", "bob", "legacy", "expired", "locked", "unknown"} {
			for _, settings := range []string{
				"password=pw", "password=incorrect", "password=pw sslmode=require", "password=pw dbname=alice", "password=pw dbname=staff",
				"password=pw " + f.formatCertificate("alice"),
			} {
				source, settings := fmt.Sprint("127.0.0.", host), "user="+user+" "+settings
				expected := getOutcome(f.logIn(f.server.Address, source, settings))
				require.Equal(t, expected, getOutcome(f.logIn(f.getAddress(), source, settings)), "from %s with %s", source, settings)
				outcomeCounts[expected]++
			}
		}
	}
	require.Len(t, outcomeCounts, 3, "expected ok, 28000 and 28P01: %v", outcomeCounts)
}

func TestLoginIsRepeatedAtAHandoffWithEachMethod(t *testing.T) {
	f := startLoginFixture(t)
	for _, test := range []struct{ clientMethod, gateMethod, settings string }{
		{"trust", "trust", "user=alice"},
		{"scram-sha-256", "scram-sha-256", "user=alice password=pw"},
		{"scram-sha-256", "md5", "user=alice password=pw sslmode=require channel_binding=require"},
		{"scram-sha-256", "trust", "user=alice password=pw sslmode=require sslnegotiation=direct"},
		{"md5", "md5", "user=legacy password=pw"},
		{"password", "scram-sha-256", "user=alice password=pw"},
		{"password", "password", "user=legacy password=pw"},
		{"cert", "trust", "user=alice " + f.formatCertificate("alice")},
	} {
		// With hostssl alone, the gate has to use TLS too.
		for _, gateType := range []string{"host", "hostssl"} {
			rules := strings.Replace(fmt.Sprintf(gateRule, test.gateMethod), "host", gateType, 1) + "hostssl all all 127.0.0.2/32 " + test.clientMethod
			if !strings.Contains(test.settings, "sslmode") {
				rules += "\nhost all all 127.0.0.2/32 " + test.clientMethod
			}
			f.server.WriteConfiguration(t, "pg_hba.conf", rules)
			connection, err := f.logIn(f.getAddress(), "127.0.0.2", test.settings)
			require.NoError(t, err, rules)
			f.handOff()
			require.Contains(t, test.settings, "user="+f.queryText(connection, "SELECT current_user::text"))
			result := runAsync(func() error { return f.execute(connection, "SELECT pg_sleep(60)") })
			f.waitUntilSleeping()
			require.NoError(t, connection.PgConn().CancelRequest(t.Context()))
			requireSQLState(t, <-result, "57014")
		}
	}
}

func TestSessionMovesToAServerThatInsistsOnTLS(t *testing.T) {
	f := startLoginFixture(t)
	connection := f.connectTo(f.getURL("alice", "pw"))
	const query = "SELECT ssl::text FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
	require.Equal(t, "false", f.queryText(connection, query))
	f.server.WriteConfiguration(t, "pg_hba.conf", "local all all trust\nhostssl all all all scram-sha-256")
	f.handOff()
	require.Equal(t, "true", f.queryText(connection, query))
}

func TestLoginThatTheGateCannotCheckIsRefused(t *testing.T) {
	f := startLoginFixture(t)
	f.server.WriteConfiguration(t, "pg_hba.conf", "host all all 127.0.0.7/32 reject"+hba.ManagedRuleSuffix+"\n"+fmt.Sprintf(gateRule, "scram-sha-256")+`
		host all all 127.0.0.2/32 ident
		host "all" all 127.0.0.3/32 trust
		hostssl all all 127.0.0.4/32 cert map=people
		host all all 127.0.0.5/32 trust
		host all all 127.0.0.6/32 ldap ldapserver=127.0.0.1 ldapport=1 ldapprefix=cn=
		host all all 127.0.0.7/32 scram-sha-256
		hostssl all all 127.0.0.8/32 cert clientname=DN`)
	for source, expected := range map[string]string{
		"127.0.0.2": "has ident in line", "127.0.0.3": "a quoted keyword", "127.0.0.4": "user name maps",
		"127.0.0.5": "asks the agent's address for a credential", "127.0.0.6": "needs the same for the agent's address", "127.0.0.8": "clientname=DN",
	} {
		_, err := f.logIn(f.getAddress(), source, "user=alice password=pw "+f.formatCertificate("alice"))
		requireSQLState(t, err, "28000")
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, "08P01", getOutcome(f.logIn(f.getAddress(), "127.0.0.7", "user=alice password=pw replication=true")))
	require.Equal(t, "28000", getOutcome(f.logIn(f.getAddress(), "127.0.0.7", "user=\xff password=pw")))
	require.Equal(t, "3D000", getOutcome(f.logIn(f.getAddress(), "127.0.0.7", "user=alice password=pw dbname=missing")))

	// A rule that closes direct access does not apply, and neither does a file with an error.
	require.NoError(t, os.WriteFile(filepath.Join(f.server.Directory, "data", "pg_hba.conf"), []byte("host all all all trust\nmistake"), 0o600))
	require.Equal(t, "ok", getOutcome(f.logIn(f.getAddress(), "127.0.0.7", "user=alice password=pw")))
	require.Equal(t, "28P01", getOutcome(f.logIn(f.getAddress(), "127.0.0.7", "user=alice password=incorrect")))
}

// serveDirectory answers each LDAP simple bind, with success if it holds the password "directory-pw".
func serveDirectory(_ context.Context, connection net.Conn) {
	request := make([]byte, 1024)
	size, _ := connection.Read(request)
	resultCode := byte(49) // invalidCredentials
	if bytes.HasSuffix(request[:size], []byte("directory-pw")) {
		resultCode = 0
	}
	_, _ = connection.Write([]byte{0x30, 12, 2, 1, 1, 0x61, 7, 10, 1, resultCode, 4, 0, 4, 0})
	_, _ = io.Copy(io.Discard, connection)
}

func TestDirectoryPasswordIsCheckedByTheServer(t *testing.T) {
	f := startLoginFixture(t)
	directory := listen(t)
	go link.ServeConnections(t.Context(), directory, serveDirectory)
	address := directory.Addr().(*net.TCPAddr)
	rules := fmt.Sprintf("local all all trust\nhost all all all ldap ldapserver=%s ldapport=%d ldapprefix=cn=", address.IP, address.Port)
	f.server.WriteConfiguration(t, "pg_hba.conf", rules)
	connection, err := f.logIn(f.getAddress(), "127.0.0.2", "user=alice password=directory-pw")
	require.NoError(t, err)
	f.handOff()
	require.NoError(t, connection.Ping(t.Context()))
	require.Equal(t, "28000", getOutcome(f.logIn(f.getAddress(), "127.0.0.2", "user=alice password=pw")))

	f.server.WriteConfiguration(t, "pg_hba.conf", fmt.Sprintf(gateRule, "trust"))
	require.NoError(t, os.WriteFile(filepath.Join(f.server.Directory, "data", "pg_hba.conf"), []byte(rules), 0o600))
	_, err = f.logIn(f.getAddress(), "127.0.0.2", "user=alice password=incorrect")
	require.ErrorContains(t, err, "the server has not checked the password")
}

func TestUnfinishedLoginNeitherDelaysAHandoffNorFails(t *testing.T) {
	f := startLoginFixture(t)
	config, err := pgx.ParseConfig(f.getURL("alice", "pw") + "&sslmode=disable")
	require.NoError(t, err)
	writeCount := 0
	config.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(reader, writerFunc(func(data []byte) (int, error) {
			writeCount++
			f.handOff()
			return writer.Write(data)
		}))
	}
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, 3, writeCount)
	require.NoError(t, connection.Close(t.Context()))
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestRedisListenerWithTLSNeedsAValidCertificateAndFollowsARotation(t *testing.T) {
	t.Parallel()
	authority, server := testserver.NewAuthority(t), testserver.StartRedis(t)
	f := redisFixture{startTLSFixture(t, gate.Config{Driver: new(redissession.Driver), BackendAddress: server.Address}, createClientTLS(t, authority)), server}
	buildConfig := func(directory, name string) *tls.Config {
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key"))
		require.NoError(t, err)
		return &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }}
	}
	directory := filepath.Dir(authority.IssueCertificate("client").KeyFile)
	client := f.connect(redis.Options{TLSConfig: buildConfig(directory, "client"), DB: 2})
	require.NoError(t, client.Set(t.Context(), "key", "value", 0).Err())
	f.handOff()
	require.Equal(t, "value", client.Get(t.Context(), "key").Val())

	foreignDirectory := filepath.Dir(testserver.NewAuthority(t).IssueCertificate("client").KeyFile)
	for _, config := range []*tls.Config{nil, {InsecureSkipVerify: true}, buildConfig(directory, "revoked"), buildConfig(foreignDirectory, "client")} {
		require.Error(t, f.connect(redis.Options{TLSConfig: config}).Ping(t.Context()).Err())
	}

	rotated := authority.IssueCertificate("proxy", "127.0.0.1")
	require.Eventually(t, func() bool {
		connection, err := tls.Dial("tcp", f.getAddress(), buildConfig(directory, "client"))
		return err == nil && connection.Close() == nil && connection.ConnectionState().PeerCertificates[0].SerialNumber.Cmp(rotated.SerialNumber) == 0
	}, testTimeout, 50*time.Millisecond)
}
