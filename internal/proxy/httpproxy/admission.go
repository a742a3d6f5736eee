package httpproxy

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/proxy/overload"
)

// errShed marks a call that no instance has received, and that must not be tried elsewhere: a retry would add to the
// overload, and a spill-over would carry it across the link.
var errShed = errors.New("the service is overloaded")

// The calls that wait at the start of an overload are gone memoryReleaseDelay after the shedding starts. The runtime would keep their memory for minutes.
const memoryReleaseDelay = time.Second

var memoryReleases = rate.Sometimes{Interval: 2 * time.Second}

// admissionQueue applies an overload.Limiter to the calls that this proxy sends to the instances of one service.
type admissionQueue struct {
	mutex   sync.Mutex
	limiter overload.Limiter
	// isTicking is set while a goroutine advances limiter.
	isTicking bool
	// isShedding is the last state that was logged.
	isShedding bool

	shedCount, criticalShedCount atomic.Uint64
}

// sendAdmitted sends c to the instances of this site once its service has room for it. finishAdmission must follow a response.
func (p *Proxy) sendAdmitted(c *call, options attemptOptions) (response *http.Response, err error) {
	queue := c.service.admission
	isStream := c.isTunnel || c.request.Header["Upgrade"] != nil || acceptsOnlyEvents(c.request.Header)
	if !isStream && !c.service.DisableOverloadControl {
		err = queue.awaitAdmission(c, &p.queuedCount)
		c.admittedBy = queue
	}
	if err == nil {
		response, err = p.tryUpstreams(c, p.node.Site, options)
	}
	if err != nil {
		c.finishAdmission(err)
	}
	if errors.Is(err, errShed) && c.ticket.IsCritical {
		queue.criticalShedCount.Add(1)
	} else if errors.Is(err, errShed) {
		queue.shedCount.Add(1)
	}
	return response, err
}

func (q *admissionQueue) awaitAdmission(c *call, totalQueuedCount *atomic.Int32) error {
	var buffer [maxOperationNameLength]byte
	name := appendOperationName(buffer[:0], c.request.Method, httpmessage.GetEncodedPath(c.request))
	c.ticket.IsCritical, c.ticket.TotalQueuedCount = c.baggage.isCritical, int(totalQueuedCount.Load())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.limiter.Admit(&c.ticket, name, time.Now())
	if c.ticket.State == overload.Queued {
		c.wasDelayed = true
		totalQueuedCount.Add(1)
		defer totalQueuedCount.Add(-1)
		q.waitLocked(c)
	}
	switch c.ticket.State {
	case overload.Admitted:
		return nil
	case overload.Shed:
		return errShed
	default:
		return c.request.Context().Err()
	}
}

// waitLocked releases the mutex until the ticket of c is decided or its request ends.
func (q *admissionQueue) waitLocked(c *call) {
	decided := make(chan struct{})
	c.ticket.OnDecision = func() { close(decided) }
	if !q.isTicking {
		q.isTicking = true
		go q.advanceLimiter(c.service.Name)
	}
	q.mutex.Unlock()
	defer q.mutex.Lock()
	c.writeQueueNotice()
	select {
	case <-decided:
	case <-c.request.Context().Done():
	}
}

// advanceLimiter runs until the limiter is back in mode Unlimited.
func (q *admissionQueue) advanceLimiter(serviceName string) {
	slog.Info("a service has a backlog; excess calls wait in the proxy", "service", serviceName)
	defer slog.Info("the calls of a service are no longer limited", "service", serviceName)
	for isTicking := true; isTicking; {
		time.Sleep(overload.TickInterval)
		q.mutex.Lock()
		q.limiter.Advance(time.Now())
		mode := q.limiter.GetStatus().Mode
		isTicking = mode != overload.Unlimited
		startsShedding := mode == overload.Shedding && !q.isShedding
		q.isTicking, q.isShedding = isTicking, isTicking && (q.isShedding || startsShedding)
		q.mutex.Unlock()
		if startsShedding || !isTicking {
			time.AfterFunc(memoryReleaseDelay, func() { memoryReleases.Do(debug.FreeOSMemory) })
		}
		if startsShedding {
			slog.Warn("a service is overloaded; excess calls are shed", "service", serviceName)
		}
	}
}

// finishAdmission does nothing after its first call.
func (c *call) finishAdmission(err error) {
	q := c.admittedBy
	if q == nil {
		return
	}
	c.admittedBy = nil
	result := overload.Answered
	if err != nil && c.request.Context().Err() != nil {
		result = overload.Abandoned
	} else if err != nil {
		result = overload.Failed
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if c.ticket.State != overload.Shed {
		q.limiter.Finish(&c.ticket, result, time.Now())
	}
}

func (q *admissionQueue) recordHead(ticket *overload.Ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.limiter.RecordHead(ticket, time.Now())
}

// awaitedBody ends the admission of a call at the start of its response body, since a service may send its headers before it does the work.
type awaitedBody struct {
	io.ReadCloser
	call *call
}

func (b awaitedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.call.finishAdmission(nil)
	} else {
		b.call.finishAdmission(err)
	}
	return size, err
}

// Unwrap lets http1.CopyBody splice.
func (b awaitedBody) Unwrap() io.Reader { return b.ReadCloser }

// writeShedResponse gives gRPC a status, so that its clients' retry policies apply.
func (c *call) writeShedResponse(cause error) {
	header := c.writer.Header()
	if c.origin == originPeer {
		header.Set(shedHeader, "true")
	} else if isGRPC(c.request.Header) {
		c.writeGRPCStatus(codes.Unavailable, cause)
		return
	}
	header.Set("Retry-After", "1")
	writeError(c.writer, http.StatusServiceUnavailable, "service %q: %v; the request was not sent", c.service.Name, cause)
}

// OverloadStatus describes a service that has been limited.
type OverloadStatus struct {
	overload.Status
	Service                      string
	ShedCount, CriticalShedCount uint64
}

// ListOverloads omits the services that are unlimited and have never had a call shed.
func (p *Proxy) ListOverloads() (overloads []OverloadStatus) {
	for _, s := range p.configuration.Load().services {
		q := s.admission
		q.mutex.Lock()
		q.limiter.Advance(time.Now())
		status := OverloadStatus{q.limiter.GetStatus(), s.Name, q.shedCount.Load(), q.criticalShedCount.Load()}
		q.mutex.Unlock()
		if status != (OverloadStatus{Service: s.Name}) {
			overloads = append(overloads, status)
		}
	}
	return overloads
}
