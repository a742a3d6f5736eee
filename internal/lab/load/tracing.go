package load

import (
	"fmt"
	"math/rand/v2"
	"net/http"

	"golang.org/x/time/rate"
)

// tracingTransport starts a sampled trace with each request that limiter allows.
type tracingTransport struct {
	*http.Transport
	limiter *rate.Limiter
}

func newTracingTransport(tracesPerSecond uint) tracingTransport {
	return tracingTransport{newTransport(), rate.NewLimiter(rate.Limit(tracesPerSecond), int(min(tracesPerSecond, MaxRate)))}
}

func (t tracingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.limiter.Allow() {
		request = request.Clone(request.Context())
		request.Header.Set("Traceparent", fmt.Sprintf("00-%016x%016x-%016x-01", rand.Uint64(), rand.Uint64(), rand.Uint64()|1))
	}
	return t.Transport.RoundTrip(request)
}
