package mysql_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

// visit writes a row on a client's one connection, and returns the name of the agent whose server has answered.
type visit func() string

// startClient runs a program that answers each request with one line.
func startClient(t *testing.T, request, program string, arguments ...string) visit {
	command := exec.Command(program, arguments...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
	lines := bufio.NewReader(output)
	return func() string {
		_, err := io.WriteString(input, request+"\n")
		require.NoError(t, err)
		line, err := lines.ReadString('\n')
		require.NoError(t, err, program)
		return strings.TrimSpace(line)
	}
}

func (f *fixture) testClients(t *testing.T) {
	labtest.RequireTool(t, "mysql-jdbc")
	labtest.RequireTool(t, "wordpress")
	serverPath, err := toolchain.FindMySQL()
	require.NoError(t, err)
	host, port, _ := net.SplitHostPort(f.config.Addr)
	admin, caFile := f.connect(t, asAdmin), f.authority.CertificateFile
	runStatements(t, admin, "CREATE DATABASE blog; GRANT ALL ON blog.* TO shop")
	// A driver that ignores its TLS option cannot log in to this account.
	const tlsUser = "jdbc_tls"
	runStatements(t, admin, "CREATE USER "+tlsUser+" IDENTIFIED BY '"+f.config.Passwd+"' REQUIRE SSL; GRANT ALL ON shop.* TO "+tlsUser)
	// WordPress goes on after each answer, so this has to follow the exit of the clients.
	t.Cleanup(func() {
		_, err := admin.ExecContext(context.WithoutCancel(t.Context()), "DROP DATABASE blog")
		require.NoError(t, err)
	})
	certificate, err := os.ReadFile(caFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate))
	connection := f.connect(t, func(config *mysql.Config) { config.TLS = &tls.Config{RootCAs: roots, ServerName: host} })
	insert, err := connection.PrepareContext(t.Context(), "INSERT INTO visits (client) VALUES (?)")
	require.NoError(t, err)
	visits := map[string]visit{
		"go": func() (name string) {
			_, err := insert.ExecContext(t.Context(), "go")
			require.NoError(t, err)
			require.NoError(t, connection.QueryRowContext(t.Context(), "SELECT @@report_host").Scan(&name))
			return name
		},
		"mysql": startClient(t, "INSERT INTO visits (client) VALUES ('mysql'); SELECT @@report_host;", filepath.Join(filepath.Dir(serverPath), "mysql"),
			"--no-defaults", "--batch", "--unbuffered", "--skip-column-names", "--skip-reconnect", "--ssl-mode=VERIFY_IDENTITY", "--ssl-ca="+caFile,
			"-h", host, "-P", port, "-u", f.config.User, "-p"+f.config.Passwd, f.config.DBName),
		// This driver sends a statement's parameter types only once.
		"jdbc": startClient(t, "", "java", "-cp", "/usr/share/java/mariadb-java-client.jar", "testdata/Client.java",
			"jdbc:mariadb://"+f.config.Addr+"/shop?useServerPrepStmts=true&allowPublicKeyRetrieval=true", f.config.User, f.config.Passwd),
		"jdbc with TLS": startClient(t, "", "java", "-cp", "/usr/share/java/mariadb-java-client.jar", "testdata/Client.java",
			"jdbc:mariadb://"+f.config.Addr+"/shop?useSSL=true&serverSslCert="+caFile, tlsUser, f.config.Passwd),
		"wordpress": startClient(t, "", "php", "-d", "openssl.cafile="+caFile, "testdata/wordpress.php", f.config.Addr, f.config.User, f.config.Passwd, "blog"),
	}
	requireSite := func(site domain.Site) {
		for _, name := range members {
			require.Equal(t, site, f.WaitForPrimary(t, name).Site, name)
		}
		for name, visit := range visits {
			require.Regexp(t, "^"+site+"-agent", visit(), name)
		}
	}
	requireSite(lab.North)
	f.runUntilDone(t, api.Command{Kind: api.CommandAdvance, Batch: batchName, Weight: new(domain.Weight(100)), SkipAnalysis: true})
	requireSite(lab.Ridge)
	f.runUntilDone(t, api.Command{Kind: api.CommandRollback, Batch: batchName})
	requireSite(lab.North)
	var counts string
	require.NoError(t, connection.QueryRowContext(t.Context(),
		"SELECT GROUP_CONCAT(client, total ORDER BY client) FROM (SELECT client, COUNT(*) total FROM visits GROUP BY client) totals").Scan(&counts))
	require.Equal(t, "go3,jdbc6,mysql3,wordpress3", counts)
}
