package history

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
)

// Route is an HTTP operation at one proxy's ingress. Each instance answers it with the name of its site.
type Route struct {
	// Batch is the batch of the service that serves URL.
	Batch, URL string
	// IsPinned is set if an affinity rule matches the operation.
	IsPinned bool
}

// httpConnection sends each request of a route with a new session key.
type httpConnection struct {
	Route
	transport http.Transport
}

func (c *httpConnection) chooseKind(*rand.Rand) (kind, readKind Kind) {
	if c.IsPinned {
		return KindPinnedRequest, ""
	}
	return KindRequest, ""
}

func (c *httpConnection) execute(ctx context.Context, operation *Operation) error {
	operation.Outcome = OutcomeFailed
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL, nil)
	if err != nil {
		return err
	}
	request.Header.Set("X-Session-Id", cryptorand.Text())
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	operation.Outcome, operation.Server = OutcomeOK, string(body)
	return nil
}

func (c *httpConnection) close() { c.transport.CloseIdleConnections() }
