package dashboard

import (
	"cmp"
	"context"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/platform/clock"
)

const rollbackBody = `{"kind": "rollback", "batch": "checkout", "weight": 0}`

// countingBackend counts the commands that it submits, each after submissionDelay.
type countingBackend struct {
	*client.Client
	role            identity.Role
	submissionDelay time.Duration
	commandCount    int
	lastCommand     api.Command
}

func (b *countingBackend) GetCaller(context.Context) identity.Subject {
	return identity.Subject{Role: b.role}
}

func (b *countingBackend) FollowCommand(ctx context.Context, command api.Command, _ func(api.Event), _ func(string)) (api.CommandResult, error) {
	err := clock.Sleep(ctx, b.submissionDelay)
	if err == nil {
		b.commandCount++
		b.lastCommand = command
	}
	return api.CommandResult{}, err
}

func buildRequest(ctx context.Context, body string) *http.Request {
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost:7480/api/command", strings.NewReader(body))
	request.Header = http.Header{"Content-Type": {jsonType}, "Authorization": {"Bearer secret"}}
	return request
}

func TestOnlyAnOperatorsOwnPageSubmitsACommand(t *testing.T) {
	for name, test := range map[string]struct {
		header, host, method, body string
		role                       identity.Role
		isReadOnly                 bool
		expectedStatus             int
	}{
		"own page":                 {header: "Sec-Fetch-Site: same-origin", expectedStatus: http.StatusOK},
		"forwarded port":           {host: "LOCALHOST:9000", header: "Origin: http://LOCALHOST:9000", expectedStatus: http.StatusOK},
		"page of another site":     {header: "Sec-Fetch-Site: cross-site", expectedStatus: http.StatusForbidden},
		"page on another port":     {header: "Sec-Fetch-Site: same-site", expectedStatus: http.StatusForbidden},
		"origin without metadata":  {header: "Origin: http://localhost:8080", expectedStatus: http.StatusForbidden},
		"HTML form":                {header: "Content-Type: text/plain", expectedStatus: http.StatusUnsupportedMediaType},
		"link":                     {method: http.MethodGet, expectedStatus: http.StatusNotFound},
		"rebound DNS name":         {host: "localhost.example:7480", header: "Sec-Fetch-Site: same-origin", expectedStatus: http.StatusMisdirectedRequest},
		"no token":                 {header: "Authorization: ", expectedStatus: http.StatusUnauthorized},
		"prefix of the token":      {header: "Authorization: Bearer secre", expectedStatus: http.StatusUnauthorized},
		"viewer":                   {role: identity.RoleViewer, expectedStatus: http.StatusForbidden},
		"read-only admin":          {role: identity.RoleAdmin, isReadOnly: true, expectedStatus: http.StatusForbidden},
		"another kind of command":  {body: `{"kind": "finalize", "weight": 0}`, expectedStatus: http.StatusBadRequest},
		"advance without a weight": {body: `{"kind": "advance", "batch": "checkout"}`, expectedStatus: http.StatusBadRequest},
		"claimed approver":         {body: `{"kind": "advance", "weight": 5, "approver": "admin"}`, expectedStatus: http.StatusBadRequest},
		"reason of two lines":      {body: `{"kind": "advance", "weight": 5, "reason": "a\nb"}`, expectedStatus: http.StatusBadRequest},
		"oversized body":           {body: strings.Repeat(" ", maxRequestSize) + rollbackBody, expectedStatus: http.StatusBadRequest},
	} {
		t.Run(name, func(t *testing.T) {
			backend, response := &countingBackend{role: cmp.Or(test.role, identity.RoleOperator)}, httptest.NewRecorder()
			request := buildRequest(t.Context(), cmp.Or(test.body, rollbackBody))
			request.Host, request.Method = cmp.Or(test.host, request.Host), cmp.Or(test.method, request.Method)
			if name, value, found := strings.Cut(test.header, ": "); found {
				request.Header.Set(name, value)
			}
			NewHandler(backend, Options{HostNames: []string{"localhost"}, Token: "secret", IsReadOnly: test.isReadOnly}).ServeHTTP(response, request)
			require.Equal(t, test.expectedStatus, response.Code, response.Body.String())
			require.Equal(t, test.expectedStatus == http.StatusOK, backend.commandCount == 1)
			require.Contains(t, response.Header().Get("Content-Security-Policy"), "frame-ancestors 'none'")
		})
	}
}

func TestConfirmedCommandIsSubmittedAfterItsPageCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expectedCount := range map[time.Duration]int{submissionGracePeriod: 1, time.Hour: 0} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			backend := &countingBackend{role: identity.RoleOperator, submissionDelay: delay}
			NewHandler(backend, Options{HostNames: []string{"localhost"}}).ServeHTTP(httptest.NewRecorder(), buildRequest(ctx, rollbackBody))
			cancel()
			require.Equal(t, expectedCount, backend.commandCount, delay)
		}
	})
}

func TestGatewayRefusesAnAddressThatOtherHostsReach(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := ListenOnLoopback(address)
		require.ErrorContains(t, err, "expected a loopback address", address)
	}
}

func TestAssetsNameNoOtherHost(t *testing.T) {
	paths, err := fs.Glob(assets, "assets/*")
	require.NoError(t, err)
	require.Contains(t, paths, "assets/index.html")
	for _, path := range paths {
		content, err := assets.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, strings.ReplaceAll(string(content), "http://www.w3.org/2000/svg", ""), "://", path)
	}
}

func TestAdvanceCarriesTheDigestOfItsDialog(t *testing.T) {
	backend := &countingBackend{role: identity.RoleOperator}
	request := buildRequest(t.Context(), `{"kind": "advance", "batch": "checkout", "weight": 100, "batch_digest": "shown"}`)
	NewHandler(backend, Options{HostNames: []string{"localhost"}}).ServeHTTP(httptest.NewRecorder(), request)
	require.Equal(t, "shown", backend.lastCommand.BatchDigest)
}
