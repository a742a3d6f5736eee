package compat

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/labtest"
)

var pgxPackages = flag.String("pgx-packages", "", "pattern of the pgx packages to test; use scripts/run-pgx-suite")

// pgxRules are the suite's own, for every loopback address. The gate has no client certificate, so the
// last rule admits it for the user who logs in with one.
const pgxRules = `local all all trust
local replication all trust
host all pgx_md5 127.0.0.0/8 md5
host all pgx_scram,postgres 127.0.0.0/8 scram-sha-256
host all pgx_pw 127.0.0.0/8 password
hostssl all pgx_ssl 127.0.0.0/8 scram-sha-256
hostssl all pgx_sslcert 127.0.0.0/8 cert
hostnossl all pgx_sslcert 127.0.0.0/8 trust
`

var (
	// knownPgxDifferences read pg_stat_ssl, which describes the gate's connection.
	knownPgxDifferences = regexp.MustCompile(`pgconn TestConnectTLSPasswordProtectedClientCert`)
	temporaryPath       = regexp.MustCompile(`'/[^']*'`)
)

// pgxResult is the outcome of one test: pass, fail or skip.
type pgxResult struct {
	outcome, output string
	seconds         float64
}

func TestPgxSuiteHasTheSameResultsThroughTheProxy(t *testing.T) {
	if *pgxPackages == "" {
		t.Skip("run scripts/run-pgx-suite")
	}
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/jackc/pgx/v5").Output()
	require.NoError(t, err)
	source, authority := strings.TrimSpace(string(output)), testserver.NewAuthority(t)
	directory := filepath.Dir(authority.CertificateFile)
	for _, name := range []string{"ca.pem", "pgx_sslcert.crt", "pgx_sslcert.key"} {
		encoded, err := os.ReadFile(filepath.Join(source, "testsetup", "certs", name+".b64"))
		require.NoError(t, err)
		content, err := base64.StdEncoding.DecodeString(string(encoded))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	cluster := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		resource := &inv.Resources[slices.IndexFunc(inv.Resources, func(resource inventory.Resource) bool { return resource.Name == databaseName })]
		authority.EnableClientTLS(inv, resource)
		resource.ClientTLS.ClientCAFile = filepath.Join(directory, "ca.pem")
		for _, user := range []string{"pgx_md5", "pgx_scram", "pgx_pw", "pgx_ssl", "pgx_sslcert"} {
			resource.AllowedDirectClients = append(resource.AllowedDirectClients, inventory.DirectClient{User: user})
		}
	}})
	primary := cluster.WaitForPrimary(t, databaseName)
	host, _, _ := net.SplitHostPort(primary.Address)
	issued := authority.IssueCertificate("server", host)
	require.NoError(t, os.Chmod(issued.KeyFile, 0o600))
	require.NoError(t, cluster.GetAccount().GrantOwnership(issued.KeyFile))
	require.NoError(t, os.WriteFile(filepath.Join(primary.DataDirectory, "pg_hba.conf"), []byte(pgxRules), 0o600))
	setup := exec.Command(findPostgresClient(t, "psql"), "-Xq", "-v", "ON_ERROR_STOP=1", primary.DirectURL, "-c", "CREATE DATABASE pgx_test", "-c", `\c pgx_test`,
		"-f", filepath.Join(source, "testsetup", "postgresql_setup.sql"), "-c", "ALTER SYSTEM SET ssl = on",
		"-c", "ALTER SYSTEM SET ssl_cert_file = '"+issued.CertificateFile+"'", "-c", "ALTER SYSTEM SET ssl_key_file = '"+issued.KeyFile+"'",
		"-c", "ALTER SYSTEM SET ssl_ca_file = '"+filepath.Join(directory, "ca.pem")+"'", "-c", "SELECT pg_reload_conf()")
	output, err = setup.CombinedOutput()
	require.NoError(t, err, "%s", output)

	proxyURL, err := url.Parse(cluster.GetURL(databaseName, north))
	require.NoError(t, err)
	direct, proxied := runPgxSuite(t, source, primary.Address, authority), runPgxSuite(t, source, proxyURL.Host, authority)
	counts := map[string]int{}
	all := maps.Clone(direct)
	maps.Copy(all, proxied)
	// A package's outcome repeats those of its tests.
	maps.DeleteFunc(all, func(name string, _ pgxResult) bool { return !strings.Contains(name, " ") })
	for _, name := range slices.Sorted(maps.Keys(all)) {
		counts[direct[name].outcome+" directly, "+proxied[name].outcome+" through the proxy"]++
		switch {
		case knownPgxDifferences.MatchString(name):
			t.Logf("%s: %s directly, %s through the proxy", name, direct[name].outcome, proxied[name].outcome)
		case direct[name].outcome != proxied[name].outcome:
			t.Errorf("%s\ndirect: %s\nproxied: %s", name, direct[name].output, proxied[name].output)
		case direct[name].outcome == "fail":
			t.Logf("%s fails both ways: %s", name, direct[name].output)
		case proxied[name].seconds > 20:
			t.Logf("%s takes %.0f s directly and %.0f s through the proxy", name, direct[name].seconds, proxied[name].seconds)
		}
	}
	t.Log(counts)
	require.Positive(t, counts["pass directly, pass through the proxy"])
}

func runPgxSuite(t *testing.T, source, address string, authority *testserver.Authority) map[string]pgxResult {
	host, port, _ := net.SplitHostPort(address)
	verified, clientFiles := " sslmode=verify-full sslrootcert="+authority.CertificateFile, filepath.Join(filepath.Dir(authority.CertificateFile), "pgx_sslcert")
	command := exec.CommandContext(t.Context(), "go", "test", "-json", "-count", "1", "-p", "1", "-parallel", "8", "-timeout", "20m", *pgxPackages)
	command.Dir, command.Env = source, append(os.Environ(), "PGX_SSL_PASSWORD=certpw")
	for name, settings := range map[string]string{
		"DATABASE": "pgx_md5", "TCP_CONN_STRING": "pgx_md5", "MD5_PASSWORD_CONN_STRING": "pgx_md5", "PLAIN_PASSWORD_CONN_STRING": "pgx_pw",
		"SCRAM_PASSWORD_CONN_STRING": "pgx_scram channel_binding=disable", "SCRAM_PLUS_CONN_STRING": "pgx_ssl channel_binding=require" + verified,
		"TLS_CONN_STRING":        "pgx_ssl channel_binding=disable" + verified,
		"TLS_CLIENT_CONN_STRING": "pgx_sslcert sslcert=" + clientFiles + ".crt sslkey=" + clientFiles + ".key" + verified,
	} {
		command.Env = append(command.Env, fmt.Sprintf("PGX_TEST_%s=host=%s port=%s dbname=pgx_test password=secret user=%s", name, host, port, settings))
	}
	// The events hold the outcome, so the exit status is not needed.
	output, _ := command.Output()
	results := map[string]pgxResult{}
	for events := json.NewDecoder(bytes.NewReader(output)); events.More(); {
		var event struct {
			Action, Package, Test, Output string
			Elapsed                       float64
		}
		require.NoError(t, events.Decode(&event))
		if event.Test == "" && event.Action == "fail" {
			require.NotRegexp(t, "panic:|build failed", results[event.Package].output)
		}
		name := strings.TrimSpace(event.Package + " " + temporaryPath.ReplaceAllString(event.Test, "'...'"))
		result := results[name]
		result.output += event.Output
		if slices.Contains([]string{"pass", "fail", "skip"}, event.Action) {
			result.outcome, result.seconds = event.Action, event.Elapsed
		}
		results[name] = result
	}
	return results
}
