package external

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
)

func TestTheStatusDecidesAWebhookWhoseBodyDoesNotEnd(t *testing.T) {
	for _, status := range []int{http.StatusAccepted, http.StatusBadGateway} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.WriteHeader(status)
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}))
		t.Cleanup(server.Close)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		err := PostWebhook(ctx, inventory.Webhook{URL: server.URL}, "key", nil)
		require.NoError(t, ctx.Err())
		require.Equal(t, status == http.StatusAccepted, err == nil, "status %d: %v", status, err)
	}
}
