package httpproxy_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type loginStateKey struct{}

type loginState struct {
	isChallenged bool
	user         string
}

// startLoginInstance authenticates connections: by "SCHEME start" and then "SCHEME USER", or by "SCHEME ticket-USER" alone.
func startLoginInstance(t *testing.T, openCount *atomic.Int32) string {
	return startInstance(t, "login", func(writer http.ResponseWriter, request *http.Request) {
		state := request.Context().Value(loginStateKey{}).(*loginState)
		_, token, _ := strings.Cut(request.Header.Get("Authorization")+request.Header.Get("Proxy-Authorization"), " ")
		if user, isTicket := strings.CutPrefix(token, "ticket-"); isTicket || state.isChallenged && token != "start" {
			state.user = user
		}
		state.isChallenged = token == "start"
		if state.user == "" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = io.WriteString(writer, state.user)
	}, func(server *httptest.Server) {
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			openCount.Add(1)
			return context.WithValue(ctx, loginStateKey{}, &loginState{})
		}
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				openCount.Add(-1)
			}
		}
	})
}

func newLoginFixture(t *testing.T) (f *fixture, openCount *atomic.Int32) {
	openCount = new(atomic.Int32)
	var instances []string
	for range 6 {
		instances = append(instances, startLoginInstance(t, openCount))
	}
	return newFixture(t, instances[:3], instances[3:]), openCount
}

// withNewClient returns a copy of f whose requests use one new connection.
func (f *fixture) withNewClient(usesHTTP2 bool) *fixture {
	copied, transport := *f, &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetHTTP1(!usesHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	copied.client = &http.Client{Timeout: testTimeout, Transport: transport}
	f.t.Cleanup(transport.CloseIdleConnections)
	return &copied
}

func TestAnAuthenticatedConnectionServesOnlyItsOwnClient(t *testing.T) {
	t.Parallel()
	f, _ := newLoginFixture(t)
	f.runAtBothSites(t, func(t *testing.T) {
		for _, steps := range [][]string{{"NTLM start", "NTLM mira"}, {"negotiate start", "negotiate mira"}, {"Kerberos ticket-mira"}, {"Custom start", "Custom mira"}} {
			for _, usesHTTP2 := range []bool{false, true} {
				owner := f.withNewClient(usesHTTP2)
				var login result
				for _, step := range steps {
					login = owner.callIngress("POST /", "body", "Authorization", step)
					require.Empty(t, f.withNewClient(usesHTTP2).callIngress("GET /", "", "Authorization", "NTLM intruder").body, "steps %v", steps)
				}
				require.Equal(t, "mira", login.body, "steps %v", steps)
				for range 10 {
					require.Equal(t, http.StatusUnauthorized, f.callIngress("GET /", "").status, "steps %v", steps)
					// Another stream of an HTTP/2 connection may belong to another user.
					require.Equal(t, !usesHTTP2, owner.callIngress("GET /", "").body == "mira", "steps %v", steps)
				}
			}
		}
	})
}

func TestProxyAuthorizationReachesNoInstance(t *testing.T) {
	t.Parallel()
	f, _ := newLoginFixture(t)
	f.runAtBothSites(t, func(t *testing.T) {
		require.Equal(t, http.StatusUnauthorized, f.callIngress("GET /", "", "Proxy-Authorization", "Negotiate ticket-mira").status)
	})
}

func TestAnAuthenticatedConnectionIsClosedWithThatOfItsClient(t *testing.T) {
	t.Parallel()
	f, openCount := newLoginFixture(t)
	f.runAtBothSites(t, func(t *testing.T) {
		for _, usesHTTP2 := range []bool{false, true} {
			owner := f.withNewClient(usesHTTP2)
			require.Equal(t, "mira", owner.callIngress("GET /", "", "Authorization", "Negotiate ticket-mira").body)
			require.Eventually(t, func() bool {
				owner.client.CloseIdleConnections()
				return openCount.Load() == 0
			}, testTimeout, pollInterval)
		}
	})
}

func TestALoginAtTheOtherSiteReplacesTheEarlierOne(t *testing.T) {
	t.Parallel()
	f, _ := newLoginFixture(t)
	f = f.withNewClient(false)
	require.Equal(t, "mira", f.callIngress("GET /", "", "Authorization", "Negotiate ticket-mira").body)
	f.setWeight(100)
	require.Equal(t, "noor", f.callIngress("GET /", "", "Authorization", "Negotiate ticket-noor").body)
	f.setWeight(0)
	require.Equal(t, http.StatusUnauthorized, f.callIngress("GET /", "").status)
}
