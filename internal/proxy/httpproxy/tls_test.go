package httpproxy_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// testPKI is a company's CA.
type testPKI struct {
	*testserver.Authority
	t    *testing.T
	pool *x509.CertPool
}

func newPKI(t *testing.T) testPKI {
	pki := testPKI{testserver.NewAuthority(t), t, x509.NewCertPool()}
	content, err := os.ReadFile(pki.CertificateFile)
	require.NoError(t, err)
	pki.pool.AppendCertsFromPEM(content)
	return pki
}

// issueConfig returns the configuration of a client of "orders", or of a server that requires a client certificate.
func (p testPKI) issueConfig(name string) *tls.Config {
	issued := p.IssueCertificate(name, name)
	certificate, err := tls.LoadX509KeyPair(issued.CertificateFile, issued.KeyFile)
	require.NoError(p.t, err)
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: p.pool, ServerName: "orders", ClientCAs: p.pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func (p testPKI) secureListeners(inv *inventory.Inventory) {
	issued := p.IssueCertificate("listener", "orders")
	files := &inventory.ClientTLS{CertificateFile: issued.CertificateFile, KeyFile: issued.KeyFile, ClientCAFile: p.CertificateFile}
	inv.Proxies[0].IngressTLS, inv.Proxies[0].EgressTLS = files, files
}

func (p testPKI) secureService(inv *inventory.Inventory) {
	issued := p.IssueCertificate("proxy")
	inv.Services[0].TLS = &inventory.InstanceTLS{CAFile: p.CertificateFile, CertificateFile: issued.CertificateFile, KeyFile: issued.KeyFile}
}

func startTLSInstance(t *testing.T, name string, config *tls.Config, handler http.HandlerFunc) []string {
	return []string{startInstance(t, name, handler, func(server *httptest.Server) { server.Listener = tls.NewListener(server.Listener, config) })}
}

// httpsTransport sends the fixture's requests with TLS.
type httpsTransport struct{ *http.Transport }

func (t httpsTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.URL.Scheme = "https"
	return t.Transport.RoundTrip(request)
}

func (f *fixture) withTLSClient(config *tls.Config, usesHTTP2 bool) *fixture {
	copied, transport := *f, &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: usesHTTP2}
	copied.client = &http.Client{Timeout: testTimeout, Transport: httpsTransport{transport}}
	f.t.Cleanup(transport.CloseIdleConnections)
	return &copied
}

func echoCaller(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	for _, fields := range []http.Header{request.Header, request.Trailer} {
		for name, values := range fields {
			if strings.HasPrefix(name, "Siteshift") {
				writer.Header()["Callers"] = append(writer.Header()["Callers"], values...)
			}
		}
	}
	writer.Header().Set("Proxy-Address", request.RemoteAddr)
	_, _ = writer.Write(body)
}

const cartCallerPattern = `^Hash=[0-9a-f]{64};Subject=CN=cart;DNS=cart$`

func TestMutualTLSCarriesCallsAndTheVerifiedCaller(t *testing.T) {
	t.Parallel()
	pki := newPKI(t)
	instances := startTLSInstance(t, "any", pki.issueConfig("orders"), echoCaller)
	f := newFixture(t, instances, instances, pki.secureListeners, pki.secureService)
	f.runAtBothSites(t, func(t *testing.T) {
		for _, usesHTTP2 := range []bool{false, true} {
			client := f.withTLSClient(pki.issueConfig("cart"), usesHTTP2)
			for _, size := range []int{0, 100, 1 << 20} {
				response := client.callIngress("POST /", strings.Repeat("x", size), "Siteshift-Caller", "forged")
				require.Len(t, response.body, size)
				require.Regexp(t, cartCallerPattern, strings.Join(response.header["Callers"], ","))
			}
		}
		response := f.withTLSClient(pki.issueConfig("a;DNS=cart"), false).callIngress("GET /", "")
		require.NotContains(t, response.header.Get("Callers"), ";DNS=cart")
	})
}

func TestNoClientCanForgeTheCaller(t *testing.T) {
	t.Parallel()
	f := newFixtureWithHandler(t, echoCaller)
	f.runOnEveryPath(t, func(t *testing.T) {
		request := newRequest(t, f.north.egress, "POST /", io.MultiReader(strings.NewReader("body")),
			"siteshift-caller", "forged", "Siteshift_Caller", "forged", "Siteshift-Service", "orders", "Siteshift-Service", "forged")
		request.Trailer = http.Header{"Siteshift-Caller": {"forged"}}
		response := f.sendRequest(request)
		require.Equal(t, "body", response.body)
		require.Empty(t, response.header["Callers"])
	})
}

func TestGRPCUsesMutualTLSOnBothSides(t *testing.T) {
	t.Parallel()
	pki, listener := newPKI(t), openListener(t)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(pki.issueConfig("orders"))), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(wrapperspb.String(strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "siteshift-caller"), ",")))
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	instances := []string{listener.Addr().String()}
	f := newFixture(t, instances, instances, pki.secureListeners, pki.secureService)
	client, err := grpc.NewClient(f.north.egress.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(pki.issueConfig("cart"))))
	require.NoError(t, err)
	defer client.Close()
	f.runAtBothSites(t, func(t *testing.T) {
		var caller wrapperspb.StringValue
		require.NoError(t, client.Invoke(t.Context(), "/shop.Orders/Get", wrapperspb.String(""), &caller))
		require.Regexp(t, cartCallerPattern, caller.Value)
	})
}

func TestAListenerRefusesClientsThatItCannotVerify(t *testing.T) {
	t.Parallel()
	pki := newPKI(t)
	anonymous, foreign, revoked := pki.issueConfig("anonymous"), newPKI(t).issueConfig("foreign"), pki.issueConfig("revoked")
	anonymous.Certificates, foreign.RootCAs = nil, pki.pool
	f := newFixtureWithHandler(t, echoBody, pki.secureListeners, func(inv *inventory.Inventory) {
		inv.Proxies[0].EgressTLS.CRLFile = pki.RevokeCertificate(testserver.Certificate{SerialNumber: revoked.Certificates[0].Leaf.SerialNumber})
	})
	for _, config := range []*tls.Config{anonymous, foreign, revoked} {
		_, err := f.withTLSClient(config, false).client.Do(newRequest(t, f.north.egress, "GET /", nil)) //nolint:bodyclose // There is no response.
		require.Error(t, err)
	}
	for _, usesHTTP2 := range []bool{false, true} {
		require.Contains(t, f.withNewClient(usesHTTP2).callIngress("GET /", "").body, "requires TLS")
		require.Contains(t, f.withNewClient(usesHTTP2).sendRequest(newRequest(t, f.north.egress, "GET /", nil)).body, "requires TLS")
	}
	require.Equal(t, http.StatusOK, f.withTLSClient(pki.issueConfig("cart"), false).callIngress("GET /", "").status)
}

func TestAnInstanceThatCannotBeVerifiedGetsNoCall(t *testing.T) {
	t.Parallel()
	pki := newPKI(t)
	failTest := func(http.ResponseWriter, *http.Request) { t.Error("the instance received a call") }
	for name, instances := range map[string][]string{
		"another name": startTLSInstance(t, "", pki.issueConfig("billing"), failTest),
		"another CA":   startTLSInstance(t, "", &tls.Config{Certificates: newPKI(t).issueConfig("orders").Certificates}, failTest),
		"cleartext":    {startInstance(t, "", failTest)},
	} {
		require.Equal(t, http.StatusServiceUnavailable, newFixture(t, instances, nil, pki.secureService).callIngress("GET /", "").status, name)
	}
}

func TestRotatedFilesApplyWithoutARestart(t *testing.T) {
	t.Parallel()
	pki := newPKI(t)
	instances := startTLSInstance(t, "", pki.issueConfig("orders"), func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Connection", "close")
		_, _ = io.WriteString(writer, request.TLS.PeerCertificates[0].SerialNumber.String())
	})
	var keyPath string
	f := newFixture(t, instances, nil, pki.secureListeners, pki.secureService, func(inv *inventory.Inventory) { keyPath = inv.Proxies[0].IngressTLS.KeyFile })
	config := pki.issueConfig("cart")
	getSerialNumbers := func() (listener, proxy string) {
		connection, err := tls.Dial("tcp", f.north.ingress.Addr().String(), config)
		require.NoError(t, err)
		defer connection.Close()
		_, _ = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
		response := readResult(t, bufio.NewReader(connection), http.MethodGet)
		require.Equal(t, http.StatusOK, response.status)
		return connection.ConnectionState().PeerCertificates[0].SerialNumber.String(), response.body
	}
	require.NoError(t, os.WriteFile(keyPath, nil, 0o600))
	time.Sleep(1100 * time.Millisecond) // The next handshake reads the incomplete files.
	getSerialNumbers()

	expectedListener, expectedProxy := pki.IssueCertificate("listener", "orders").SerialNumber.String(), pki.IssueCertificate("proxy").SerialNumber.String()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for listener, proxy := "", ""; listener != expectedListener || proxy != expectedProxy; listener, proxy = getSerialNumbers() {
		require.NoError(t, ctx.Err())
		time.Sleep(10 * pollInterval)
	}
}

func TestAChangedInventoryWithABadCertificateChangesNothing(t *testing.T) {
	t.Parallel()
	pki := newPKI(t)
	var changed inventory.Inventory
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) { changed = *inv })
	changed.Proxies, changed.Services = slices.Clone(changed.Proxies), slices.Clone(changed.Services)
	changed.Proxies[0].IngressTLS = &inventory.ClientTLS{CertificateFile: "absent.crt", KeyFile: "absent.key"}
	changed.Services[0].TLS = &inventory.InstanceTLS{CAFile: "absent-ca.crt"}
	f.north.SetInventory(&changed)
	require.ErrorContains(t, f.north.GetInventoryFailure(), "ingress_tls: open absent.crt")
	require.ErrorContains(t, f.north.GetInventoryFailure(), `tls of service "orders": open absent-ca.crt`)
	require.Equal(t, http.StatusOK, f.callIngress("GET /", "").status)

	changed.Services[0].TLS = nil
	pki.secureListeners(&changed)
	f.north.SetInventory(&changed)
	require.NoError(t, f.north.GetInventoryFailure())
	require.Equal(t, http.StatusBadRequest, f.callIngress("GET /", "").status)
	require.Equal(t, http.StatusOK, f.withTLSClient(pki.issueConfig("cart"), true).callIngress("GET /", "").status)
}

func TestAMirrorCarriesTheVerifiedCaller(t *testing.T) {
	t.Parallel()
	pki, callers := newPKI(t), make(chan string, 2)
	f := newFixtureWithHandler(t, func(_ http.ResponseWriter, request *http.Request) { callers <- request.Header.Get("Siteshift-Caller") }, pki.secureListeners, declareSafe)
	f.setWeight(5)
	f.withTLSClient(pki.issueConfig("cart"), false).callIngress("POST /pinned", "", "X-Session-Id", findSessionKey(4))
	require.Regexp(t, cartCallerPattern, <-callers)
	require.Regexp(t, cartCallerPattern, <-callers)
}

func TestARevocationEndsOnlyThatClientsOpenConnections(t *testing.T) {
	t.Parallel()
	pki := newPKI(t)
	var changed inventory.Inventory
	f := newFixtureWithHandler(t, echoBody, pki.secureListeners, func(inv *inventory.Inventory) { changed = *inv })
	revoked, valid := pki.issueConfig("revoked"), pki.issueConfig("cart")
	connect := func(config *tls.Config) (sendCall func() error) {
		connection, err := tls.Dial("tcp", f.north.egress.Addr().String(), config)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		reader := bufio.NewReader(connection)
		return func() error {
			_, _ = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: orders\r\n\r\n")
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
	}
	sendRevokedCall, sendValidCall, multiplexed := connect(revoked), connect(valid), f.withTLSClient(revoked, true)
	require.NoError(t, sendRevokedCall())
	require.NoError(t, sendValidCall())
	require.Equal(t, http.StatusOK, multiplexed.sendRequest(newRequest(t, f.north.egress, "GET /", nil)).status)

	changed.Proxies = slices.Clone(changed.Proxies)
	files := *changed.Proxies[0].EgressTLS
	files.CRLFile, changed.Proxies[0].EgressTLS = pki.RevokeCertificate(testserver.Certificate{SerialNumber: revoked.Certificates[0].Leaf.SerialNumber}), &files
	f.north.SetInventory(&changed)
	require.Eventually(t, func() bool { return sendRevokedCall() != nil }, testTimeout, 10*pollInterval)
	require.Eventually(t, func() bool {
		response, err := multiplexed.client.Do(newRequest(t, f.north.egress, "GET /", nil))
		return err != nil || response.Body.Close() != nil
	}, testTimeout, 10*pollInterval)
	require.NoError(t, sendValidCall())
}
