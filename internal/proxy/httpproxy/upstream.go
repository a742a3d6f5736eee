package httpproxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/link"
)

const (
	// probeInterval separates the health probes of a healthy upstream, and ejectedProbeInterval
	// those of an ejected one.
	probeInterval        = time.Second
	ejectedProbeInterval = 250 * time.Millisecond
	probeTimeout         = time.Second

	// An instance is an outlier for outlierDuration after outlierFailureCount failures in a row.
	outlierFailureCount = 5
	outlierDuration     = 5 * time.Second

	// An HTTP/2 connection is closed after pingInterval without a frame and pingTimeout without the
	// reply to a ping.
	pingInterval = time.Second
	pingTimeout  = 3 * time.Second
)

// upstreamHealth orders upstreams, best first.
type upstreamHealth int

const (
	healthy upstreamHealth = iota
	// An outlier fails its requests. It yields to healthy instances but causes no spill-over, which
	// would hide a bad build from the analysis.
	outlier
	// An ejected upstream refused a connection or failed a probe.
	ejected
)

// processStart makes the atomic timestamps monotonic.
var processStart = time.Now()

func getUptime() int64 { return int64(time.Since(processStart)) }

// upstream is a service instance, or one path to a proxy of the other site.
type upstream struct {
	address    string
	isPeer     bool
	credential *identity.Identity
	http1      *connectionPool
	http2      *http.Transport
	// probeRequest is the health check. Without one, only an ejected upstream is probed, by a dial.
	probeRequest func(ctx context.Context) (*http.Request, error)

	isEjected     atomic.Bool
	isProbing     atomic.Bool
	lastProbeTime atomic.Int64
	failureCount  atomic.Int32
	outlierExpiry atomic.Int64
}

// newUpstream returns a path to a peer, or a service instance if credential is nil.
func newUpstream(address string, credential *identity.Identity) *upstream {
	u := &upstream{address: address, isPeer: credential != nil, credential: credential}
	u.lastProbeTime.Store(-int64(probeInterval))
	u.http1 = &connectionPool{dial: u.dialConnection}
	u.http2 = &http.Transport{
		DialContext:            func(ctx context.Context, _, _ string) (net.Conn, error) { return u.dialConnection(ctx) },
		Protocols:              &http.Protocols{},
		DisableCompression:     true,
		IdleConnTimeout:        time.Minute,
		MaxResponseHeaderBytes: maxResponseHeaderSize,
	}
	u.http2.Protocols.SetUnencryptedHTTP2(true)
	if u.isPeer {
		// gRPC servers close connections that ping this often, so only peers are pinged.
		u.http2.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout}
		u.http2.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return u.dialPeerConnection(ctx) }
	}
	return u
}

// dialConnection ejects the upstream if it does not accept the connection.
func (u *upstream) dialConnection(ctx context.Context) (connection net.Conn, err error) {
	if u.isPeer {
		handshakeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		connection, err = link.DialNode(handshakeContext, u.credential, identity.RoleProxy, []string{u.address})
	} else {
		connection, err = link.Dial(ctx, []string{u.address})
	}
	if err == nil || ctx.Err() != nil {
		return connection, err
	}
	u.setEjection(err)
	return nil, fmt.Errorf("%w: %w", errNotSent, err)
}

// sendRequest sends request with body at most once. It does not modify request.
func (u *upstream) sendRequest(request *http.Request, body requestBody) (*http.Response, error) {
	if u.isPeer && u.isEjected.Load() {
		// The connection of a cut path still takes writes, whose outcome would be unknown.
		if err := u.probeHealth(); err != nil {
			return nil, fmt.Errorf("%w: %w", errNotSent, err)
		}
	}
	attempt, target := *request, *request.URL
	target.Scheme, target.Host = "http", u.address
	attempt.URL = &target
	sendAttempt := func(attempt http.Request) (*http.Response, error) {
		body.attachTo(&attempt)
		return u.selectTransport(&attempt).RoundTrip(&attempt)
	}
	response, err := sendAttempt(attempt)
	if errors.Is(err, errNotSent) && body.isIntact() && !u.isEjected.Load() {
		// The upstream closed an idle connection, which says nothing about its health.
		response, err = sendAttempt(attempt)
	}
	if !u.isPeer && request.Context().Err() == nil && !errors.Is(err, errNotSent) {
		u.recordOutcome(err != nil || response.StatusCode >= http.StatusInternalServerError)
	}
	return response, err
}

// selectTransport uses HTTP/2 for gRPC, and to peers, where one warm connection spares each burst of
// calls a handshake across the link. Upgrades exist only in HTTP/1.1.
func (u *upstream) selectTransport(request *http.Request) http.RoundTripper {
	if (u.isPeer || isGRPC(request.Header)) && request.Header.Get("Upgrade") == "" {
		return u.http2
	}
	return u.http1
}

func (u *upstream) recordOutcome(isFailure bool) {
	if !isFailure {
		u.failureCount.Store(0)
	} else if u.failureCount.Add(1) >= outlierFailureCount {
		u.outlierExpiry.Store(getUptime() + int64(outlierDuration))
	}
}

// getHealth returns the known health, and starts a probe if one is due. Probes thus follow traffic:
// a proxy does not probe the services that it never calls.
func (u *upstream) getHealth() upstreamHealth {
	now, isEjected := getUptime(), u.isEjected.Load()
	sinceProbe := time.Duration(now - u.lastProbeTime.Load())
	isProbeDue := isEjected && sinceProbe >= ejectedProbeInterval || u.probeRequest != nil && sinceProbe >= probeInterval
	if isProbeDue && u.isProbing.CompareAndSwap(false, true) {
		u.lastProbeTime.Store(now)
		go func() {
			defer u.isProbing.Store(false)
			u.setEjection(u.probeHealth())
		}()
	}
	switch {
	case isEjected:
		return ejected
	case now < u.outlierExpiry.Load():
		return outlier
	default:
		return healthy
	}
}

func (u *upstream) probeHealth() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if u.probeRequest == nil {
		connection, err := u.dialConnection(ctx)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	request, err := u.probeRequest(ctx)
	if err != nil {
		return err
	}
	response, err := u.selectTransport(request).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("health check %s returned status %d, expected 2xx", request.URL.Path, response.StatusCode)
	}
	return nil
}

// setEjection ejects the upstream for cause, or readmits it if cause is nil.
func (u *upstream) setEjection(cause error) {
	switch wasEjected := u.isEjected.Swap(cause != nil); {
	case cause != nil && !wasEjected:
		slog.Warn("upstream ejected", "address", u.address, "error", cause)
	case cause == nil && wasEjected:
		slog.Info("upstream readmitted", "address", u.address)
	}
}
