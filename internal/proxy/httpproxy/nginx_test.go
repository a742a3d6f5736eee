package httpproxy_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

// startNginx runs one server block, whose text follows "listen ADDRESS", and returns that address.
func startNginx(t *testing.T, server string) string {
	labtest.RequireTool(t, "nginx")
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	address, directory := addresses.GetAddress(2, 7443), t.TempDir()
	configuration := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
		http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
		server { listen %s %s } }`, address, server)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	executable, err := exec.LookPath("nginx")
	if err != nil {
		executable = "/usr/sbin/nginx"
	}
	command := exec.CommandContext(t.Context(), executable, "-p", directory, "-c", "nginx.conf")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, testTimeout, pollInterval)
	return address
}

// startNginxInstance answers with the subject of its client's certificate, and the caller.
func startNginxInstance(t *testing.T, pki testPKI, version string) []string {
	issued := pki.IssueCertificate("nginx", "orders", "orders.example")
	return []string{startNginx(t, fmt.Sprintf(`ssl http2; ssl_protocols %s; ssl_certificate %s; ssl_certificate_key %s;
		ssl_client_certificate %s; ssl_verify_client on; add_header Callers $http_siteshift_caller; add_header Request-Count $connection_requests;
		location / { return 200 $ssl_client_s_dn; }`, version, issued.CertificateFile, issued.KeyFile, pki.CertificateFile))}
}

func TestNginxCallsNginxWithMutualTLSOnBothSides(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"TLSv1.2", "TLSv1.3"} {
		pki := newPKI(t)
		instances := startNginxInstance(t, pki, version)
		f := newFixture(t, instances, instances, pki.secureListeners, pki.secureService, func(inv *inventory.Inventory) {
			inv.Services[0].HostNames, inv.Services[0].HealthPath = []string{"orders.example"}, "/"
		})
		issued := pki.IssueCertificate("cart", "cart")
		client := startNginx(t, fmt.Sprintf(`; location / { proxy_pass https://%s; proxy_set_header Host Orders.Example; proxy_ssl_protocols %s;
			proxy_ssl_name orders; proxy_ssl_verify on; proxy_ssl_trusted_certificate %s; proxy_ssl_certificate %s; proxy_ssl_certificate_key %s; }`,
			f.north.egress.Addr(), version, pki.CertificateFile, issued.CertificateFile, issued.KeyFile))
		f.runAtBothSites(t, func(t *testing.T) {
			isReused := false
			for range 20 {
				request := newRequest(t, f.north.egress, "GET /", nil)
				request.URL.Host = client
				response := f.sendRequest(request)
				require.Equal(t, http.StatusOK, response.status, version)
				require.Equal(t, "CN=proxy", response.body)
				require.Regexp(t, cartCallerPattern, response.header.Get("Callers"))
				isReused = isReused || response.header.Get("Request-Count") != "1"
			}
			require.True(t, isReused, "each call opened a connection with %s", version)
		})
	}
}
