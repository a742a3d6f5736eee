package httpproxy_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/test/labtest"
)

// startNginxInstance answers with the subject of its client's certificate, and the caller.
func startNginxInstance(t *testing.T, pki testPKI, version string) []string {
	issued := pki.IssueCertificate("nginx", "orders", "orders.example")
	return []string{labtest.StartNginx(t, fmt.Sprintf(`ssl http2; ssl_protocols %s; ssl_certificate %s; ssl_certificate_key %s;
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
		client := labtest.StartNginx(t, fmt.Sprintf(`; location / { proxy_pass https://%s; proxy_set_header Host Orders.Example; proxy_ssl_protocols %s;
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
