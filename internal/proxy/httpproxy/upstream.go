package httpproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/proxy/h2c"
	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/servicetls"
)

const (
	// probeInterval separates the health probes of a healthy upstream, and ejectedProbeInterval
	// those of an ejected one.
	probeInterval        = time.Second
	ejectedProbeInterval = 250 * time.Millisecond
	probeTimeout         = time.Second
	maxProbeBodySize     = 4 << 10

	// An instance is an outlier for outlierDuration after outlierFailureCount failures in a row.
	outlierFailureCount = 5
	outlierDuration     = 5 * time.Second

	// instanceHandshakeTimeout outlasts a pause of an instance that has accepted the connection.
	instanceHandshakeTimeout = 10 * time.Second
	// pingInterval exceeds probeInterval, so a connection that is probed needs no ping.
	pingInterval = 1500 * time.Millisecond
	pingTimeout  = 2500 * time.Millisecond
)

// upstreamHealth orders upstreams, best first.
type upstreamHealth int

const (
	healthy upstreamHealth = iota
	// An outlier fails its requests, or seems paused. It yields to healthy instances but causes no spill-over, which
	// would hide a bad build from the analysis.
	outlier
	// An ejected upstream refused a connection or failed a probe.
	ejected
)

// processStart makes the atomic timestamps monotonic.
var processStart = time.Now()

func getUptime() int64 { return int64(time.Since(processStart)) }

// getMonotonicTime takes half as long as time.Now, since it does not read the wall clock. Its result suits only comparisons and durations.
func getMonotonicTime() time.Time { return processStart.Add(time.Since(processStart)) }

// upstream is a service instance, or one path to a proxy of the other site.
type upstream struct {
	address    string
	isPeer     bool
	credential *identity.Identity
	// tls is nil for a peer, and for a cleartext instance.
	tls   *inventory.InstanceTLS
	http1 connectionPool
	http2 h2c.Transport
	// probeRequest is the health check. Without one, an upstream is probed by a dial, and only while it is ejected or answers no call.
	probeRequest func(ctx context.Context) (*http.Request, error)

	// isTCP is set for an instance of a service with protocol tcp, and countsProbes once it has greeted a probe as MySQL does.
	isTCP        bool
	countsProbes atomic.Bool

	isEjected atomic.Bool
	isProbing atomic.Bool
	// expectsHTTP2 is set during an instance's HTTP/2 handshake, and after one that has succeeded or timed out.
	expectsHTTP2 atomic.Bool
	// hasAnswered is set if a call has succeeded since the last survey.
	hasAnswered atomic.Bool
	// unansweredSince is the start of the first call since the last response, or 0.
	unansweredSince atomic.Int64
	// ignoresClose is the result of the last probe of a silent HTTP/1.1 instance without a health check.
	ignoresClose atomic.Bool
	// lastSuccessTime is that of an instance's last response below status 500.
	lastSuccessTime atomic.Int64
	// lastProbeTime is negative before the first probe.
	lastProbeTime atomic.Int64
	failureCount  atomic.Int32
	outlierExpiry atomic.Int64
	// openCallCount is the number of calls that await their response header, and of open tunnels to an instance.
	openCallCount atomic.Int32
	// busySince is the start of the last call that found no other one open, and endedCallCount counts from then.
	busySince, endedCallCount atomic.Int64
	latency                   latencyEstimate
}

// newUpstream returns a path to a peer, or a service instance if credential is nil.
func newUpstream(address string, credential *identity.Identity) *upstream {
	u := &upstream{address: address, isPeer: credential != nil, credential: credential}
	u.lastProbeTime.Store(-int64(probeInterval))
	u.http1.dial, u.http2.Connect = u.connectHTTP1, u.connectHTTP2
	return u
}

func (u *upstream) connectHTTP1(ctx context.Context) (net.Conn, error) {
	socket, err := u.dialForCall(ctx)
	if err != nil {
		return nil, err
	}
	return u.secureConnection(ctx, socket, []string{servicetls.ProtocolHTTP1})
}

// dialForCall is dialSocket within the descriptor budget.
func (u *upstream) dialForCall(ctx context.Context) (net.Conn, error) {
	socket, err := u.dialSocket(ctx)
	if err == nil && measureDescriptors(socket) == descriptorsReserved {
		_ = socket.Close()
		return nil, errDescriptorBudget
	}
	return socket, err
}

func (u *upstream) connectHTTP2() (*h2c.ClientConnection, error) {
	socket, err := u.dialConnection(context.Background(), servicetls.ProtocolHTTP2)
	if err != nil {
		return nil, err
	}
	if !u.isPeer {
		u.expectsHTTP2.Store(true)
		// gRPC servers close connections that ping often.
		connection, err := h2c.NewClientConnection(socket, instanceHandshakeTimeout, h2c.Keepalive{})
		u.expectsHTTP2.Store(err == nil || errors.Is(err, os.ErrDeadlineExceeded))
		return connection, err
	}
	connection, err := h2c.NewClientConnection(socket, probeTimeout, h2c.Keepalive{Interval: pingInterval, Timeout: pingTimeout})
	if err != nil {
		u.setEjection(err)
	}
	return connection, err
}

// dialConnection ejects the upstream if it does not accept the connection. protocols are offered to an instance with TLS.
func (u *upstream) dialConnection(ctx context.Context, protocols ...string) (net.Conn, error) {
	socket, err := u.dialSocket(ctx)
	if err != nil {
		return nil, err
	}
	return u.secureConnection(ctx, socket, protocols)
}

// dialSocket is dialConnection without an instance's TLS.
func (u *upstream) dialSocket(ctx context.Context) (connection net.Conn, err error) {
	if u.isPeer {
		handshakeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		connection, err = link.DialNode(handshakeContext, u.credential, identity.RoleProxy, []string{u.address})
	} else {
		connection, err = link.Dial(ctx, []string{u.address})
	}
	return connection, u.checkDialError(ctx, err)
}

func (u *upstream) checkDialError(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	u.setEjection(err)
	return fmt.Errorf("%w: %w", errNotSent, err)
}

// sendCall sends the request of c at most once.
func (u *upstream) sendCall(c *call) (*http.Response, error) {
	if u.isPeer && u.isEjected.Load() {
		// The connection of a cut path still takes writes, whose outcome would be unknown.
		if err := u.probeHealth(); err != nil {
			return nil, fmt.Errorf("%w: %w", errNotSent, err)
		}
	}
	if c.isTunnel {
		return u.openTunnel(c)
	}
	request := httpmessage.Outbound{Request: c.request, BufferedBody: c.body.buffered, Interim: c}
	// An HTTP/1.0 request needs no Host.
	request.Host = cmp.Or(request.Host, u.address)
	sendAttempt := func() (*http.Response, error) {
		if c.body.stream != nil {
			request.StreamedBody = c.body.stream.openReader(u.isPeer || isGRPC(request.Header))
		}
		// No scheme authenticates an HTTP/2 connection.
		if c.privateConnection != nil || c.credentials != "" && (!isGRPC(request.Header) || request.Header["Upgrade"] != nil) {
			return u.sendPrivateRequest(c, request)
		}
		response, err := u.sendRequest(request)
		if errors.Is(err, h2c.ErrRefused) {
			c.body.markStarted()
		}
		return response, err
	}
	startTime := getUptime()
	u.unansweredSince.CompareAndSwap(0, startTime)
	if u.openCallCount.Load() == 1 {
		u.busySince.Store(startTime)
		u.endedCallCount.Store(0)
	}
	defer u.endedCallCount.Add(1)
	response, err := sendAttempt()
	if errors.Is(err, errNotSent) && c.body.isIntact() && !u.isEjected.Load() {
		// The upstream closed one connection, which says nothing about its health.
		response, err = sendAttempt()
	}
	if err == nil {
		u.unansweredSince.Store(0)
	}
	if c.body.stream == nil {
		u.latency.recordCall(startTime, getUptime())
	}
	if !u.isPeer && request.Context().Err() == nil && !errors.Is(err, errNotSent) && !errors.Is(err, errShed) {
		u.recordOutcome(err != nil || response.StatusCode >= http.StatusInternalServerError)
	}
	if u.isPeer && err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		go u.closeWhenSilent(request.Context(), response.Body)
	}
	return response, err
}

// closeWhenSilent gives an upgraded connection to a peer, which has no ping, the timeout of the calls on its path.
func (u *upstream) closeWhenSilent(ctx context.Context, connection io.Closer) {
	for healthyAt := time.Now(); clock.Sleep(ctx, clock.UntilTick(probeInterval)) == nil; {
		if u.getHealth() != ejected {
			healthyAt = time.Now()
		} else if time.Since(healthyAt) > pingTimeout {
			_ = connection.Close()
			return
		}
	}
}

// sendRequest uses HTTP/2 for gRPC, and to peers, where one warm connection spares each burst of
// calls a handshake across the link. Upgrades exist only in HTTP/1.1.
func (u *upstream) sendRequest(request httpmessage.Outbound) (*http.Response, error) {
	if u.tls != nil {
		request.Scheme = "https"
	}
	if (u.isPeer || isGRPC(request.Header)) && request.Header["Upgrade"] == nil {
		return u.http2.SendRequest(request)
	}
	return u.http1.sendRequest(request)
}

func (u *upstream) recordOutcome(isFailure bool) {
	if !isFailure {
		u.lastSuccessTime.Store(getUptime())
		if u.failureCount.Load() != 0 {
			u.failureCount.Store(0)
		}
		if !u.hasAnswered.Load() {
			u.hasAnswered.Store(true)
		}
	} else if u.failureCount.Add(1) >= outlierFailureCount {
		u.outlierExpiry.Store(getUptime() + int64(outlierDuration))
	}
}

// getHealth returns the known health, and starts a probe if one is due. Probes thus follow traffic:
// a proxy does not probe the services that it never calls.
func (u *upstream) getHealth() upstreamHealth {
	now, isEjected := getUptime(), u.isEjected.Load()
	sinceProbe := time.Duration(now - u.lastProbeTime.Load())
	// Calls on an established connection to a dead host get no error, and cause no dial.
	isSilent := u.isSilent(now)
	isProbeDue := isEjected && sinceProbe >= ejectedProbeInterval || (u.probeRequest != nil || isSilent) && sinceProbe >= probeInterval
	if isProbeDue {
		u.startProbe()
	}
	switch {
	case isEjected:
		return ejected
	case now < u.outlierExpiry.Load() || isSilent && u.ignoresClose.Load():
		return outlier
	default:
		return healthy
	}
}

func (u *upstream) isSilent(now int64) bool {
	unansweredSince := u.unansweredSince.Load()
	return unansweredSince != 0 && time.Duration(now-unansweredSince) >= ejectedProbeInterval
}

// startProbe does nothing while the previous one is running.
func (u *upstream) startProbe() {
	if !u.isProbing.CompareAndSwap(false, true) {
		return
	}
	u.lastProbeTime.Store(getUptime())
	go func() {
		defer u.isProbing.Store(false)
		u.setEjection(u.probeHealth())
	}()
}

// probeHealth excuses a late answer of an instance that has served a call meanwhile. Its health check waits in the same
// queue as its calls, and an ejection would only overload the others.
func (u *upstream) probeHealth() error {
	startTime := getUptime()
	err := u.sendProbe()
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, errNotSent) && u.lastSuccessTime.Load() > startTime+int64(probeTimeout/2) {
		return nil
	}
	return err
}

func (u *upstream) sendProbe() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if u.probeRequest == nil {
		return u.probeConnection(ctx)
	}
	request, err := u.probeRequest(ctx)
	if err != nil {
		return err
	}
	response, err := u.sendRequest(httpmessage.Outbound{Request: request})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxProbeBodySize) // Reading to the end keeps the connection.
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("health check %s returned status %d, expected 2xx", request.URL.Path, response.StatusCode)
	}
	return nil
}

// probeConnection dials the instance. The kernel accepts connections for a paused process, so a gRPC
// instance must also answer the HTTP/2 handshake. Any answer counts, since the address may serve HTTP/1.1 by now.
func (u *upstream) probeConnection(ctx context.Context) error {
	if u.countsProbes.Load() && !u.isEjected.Load() {
		return nil
	}
	socket, err := u.dialConnection(ctx)
	if err != nil {
		return err
	}
	if u.tls != nil {
		defer socket.Close()
		return awaitRefusal(socket)
	}
	if !u.expectsHTTP2.Load() {
		if u.isTCP && hasMySQLGreeting(socket) {
			u.countsProbes.Store(true)
		}
		u.ignoresClose.Store(!u.isTCP && u.isSilent(getUptime()) && !answersClose(socket))
		return socket.Close()
	}
	connection, err := h2c.NewClientConnection(socket, probeTimeout, h2c.Keepalive{})
	if err == nil {
		connection.Drain()
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// answersClose ends the input of an HTTP/1.1 server, which then closes its side unless it is paused or has no free worker.
// That needs no request. Since the two look alike, neither is ejected.
func answersClose(socket net.Conn) bool {
	_ = errors.Join(http1.CloseWrite(socket), socket.SetReadDeadline(time.Now().Add(probeTimeout))) // The read fails too.
	_, err := socket.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// setEjection ejects the upstream for cause, or readmits it if cause is nil.
func (u *upstream) setEjection(cause error) {
	// An overloaded proxy would otherwise eject every instance, spill its calls over the link, and report them as missing capacity.
	if errors.Is(cause, syscall.EMFILE) || errors.Is(cause, syscall.ENFILE) || errors.Is(cause, errShed) {
		return
	}
	switch wasEjected := u.isEjected.Swap(cause != nil); {
	case cause != nil && !wasEjected:
		slog.Warn("upstream ejected", "address", u.address, "error", cause)
	case cause == nil && wasEjected:
		slog.Info("upstream readmitted", "address", u.address)
	}
}
