package httpproxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUnansweredCallMakesAnInstanceWithoutHealthPathDueForAProbe(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	}))
	defer server.Close()
	instance := newUpstream(server.Listener.Addr().String(), nil)
	_, err := instance.sendCall(&call{request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)}) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, server.Listener.Close())
	require.Eventually(t, func() bool { return instance.getHealth() == ejected }, 30*time.Second, 10*time.Millisecond)
}
