package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	operationsSuffix = ".operations"
	// operationTimeout exceeds the services' own timeout, so that their error is the one recorded.
	operationTimeout = requestTimeout + 5*time.Second
	chunkSize        = 4096
)

type operationKind uint8

const (
	kindRead operationKind = iota
	kindWrite
	kindCheckout
	// kindWriteProbe is a write on a long-lived connection to a database proxy.
	kindWriteProbe
	// kindSiteProbe is a request of sitePath.
	kindSiteProbe
)

func (k operationKind) String() string {
	return [...]string{"read", "write", "checkout", "write probe", "site probe"}[k]
}

func (k operationKind) isWrite() bool { return k != kindRead && k != kindSiteProbe }

type outcome uint8

const (
	outcomeOK outcome = iota
	// outcomeFailed certainly had no effect, and outcomeUnknown may have had one.
	outcomeFailed
	outcomeUnknown
	// outcomeWrongAnswer is a success whose answer belongs to another key.
	outcomeWrongAnswer
)

// operation is one request and its result. Its times are monotonic offsets from the recorder's start.
type operation struct {
	IntendedStart, Start, End time.Duration
	Sequence, Key, Version    int32
	// Database is an index into the workload's databases.
	Database         uint16
	Kind             operationKind
	Outcome          outcome
	IsServedByTarget bool
}

// chunk is one record of an operations file. Its operations are in order of completion.
type chunk struct {
	ClientID   int32
	StartTime  time.Time
	Operations []operation
}

// errNotSent marks an error that occurred before the request was sent.
var errNotSent = errors.New("not sent")

// errOmitted marks a probe that is neither sent nor recorded.
var errOmitted = errors.New("omitted")

// recorder sends operations and streams them to a file. Its keys are its own, so its history is
// checked against one clock and without the other recorders' histories.
type recorder struct {
	clientID     int32
	startTime    time.Time
	transport    *http.Transport
	lastSequence atomic.Int32
	errorLog     *rate.Limiter
	chunks       chan []operation
	writeErrors  chan error

	mutex   sync.Mutex
	pending []operation
}

func startRecorder(outputDirectory string) (*recorder, error) {
	r := &recorder{
		clientID: rand.Int32(), startTime: time.Now(), transport: newTransport(), errorLog: rate.NewLimiter(2, 10),
		chunks: make(chan []operation, 256), writeErrors: make(chan error),
	}
	file, err := createRecordFile(filepath.Join(outputDirectory, fmt.Sprint(r.clientID, operationsSuffix)))
	if err != nil {
		return nil, err
	}
	go func() {
		var err error
		for operations := range r.chunks {
			if err == nil {
				err = file.appendRecord(chunk{r.clientID, r.startTime, operations})
			}
		}
		r.writeErrors <- errors.Join(err, file.Close())
	}()
	return r, nil
}

// Close must follow the end of every schedule.
func (r *recorder) Close() error {
	r.transport.CloseIdleConnections()
	r.chunks <- r.pending
	close(r.chunks)
	return <-r.writeErrors
}

// runSchedule starts each operation after the interval that draw returns with it, whether or not the
// earlier ones have finished. When ctx ends, it waits for the operations in flight.
func (r *recorder) runSchedule(
	ctx context.Context, draw func() (operation, time.Duration), send func(ctx context.Context, o *operation, query string) (string, error),
) {
	var running sync.WaitGroup
	defer running.Wait()
	for intendedStart := time.Since(r.startTime); ctx.Err() == nil; {
		o, interval := draw()
		intendedStart += interval
		if delay := intendedStart - time.Since(r.startTime); delay <= 0 || clock.Sleep(ctx, delay) == nil {
			o.IntendedStart = intendedStart
			running.Go(func() { r.recordOperation(o, send) })
		}
	}
}

func (r *recorder) recordOperation(o operation, send func(ctx context.Context, o *operation, query string) (string, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	o.Sequence, o.Start = r.lastSequence.Add(1), time.Since(r.startTime)
	answer, err := send(ctx, &o, fmt.Sprintf("%d.%d.%d", r.clientID, o.Key, o.Sequence))
	o.End = time.Since(r.startTime)
	switch {
	case errors.Is(err, errOmitted):
		return
	case errors.Is(err, errNotSent):
		o.Outcome = outcomeFailed
	case err != nil:
		o.Outcome = outcomeUnknown
	case o.Kind != kindSiteProbe:
		values, parseError := parseTriple(answer)
		o.Version = values[2]
		if parseError != nil || values[0] != r.clientID || values[1] != o.Key {
			o.Outcome, err = outcomeWrongAnswer, fmt.Errorf("the answer is %q, expected client %d and key %d", answer, r.clientID, o.Key)
		}
	}
	if err != nil && r.errorLog.Allow() {
		slog.Warn("operation failed", "kind", o.Kind, "database_index", o.Database, "duration", o.End-o.Start, "error", fmt.Sprintf("%.400v", err))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = append(r.pending, o)
	if len(r.pending) == chunkSize {
		r.chunks <- r.pending
		r.pending = nil
	}
}

func (r *recorder) sendRequest(ctx context.Context, o *operation, ingress *host, target, session string) (string, error) {
	method := http.MethodGet
	if o.Kind.isWrite() {
		method = http.MethodPost
	}
	outgoing, err := http.NewRequestWithContext(ctx, method, "http://"+ingress.FormatAddress(fleet.IngressPort)+target, nil)
	if err != nil {
		return "", err
	}
	outgoing.Header.Set(estate.SessionHeader, session)
	answer, site, err := fetchAnswer(r.transport, outgoing)
	if netError, found := errors.AsType[*net.OpError](err); found && netError.Op == "dial" {
		err = errors.Join(errNotSent, err)
	}
	o.IsServedByTarget = site == string(lab.Ridge)
	return answer, err
}

// startWriteProbes opens connectionCount connections to the proxy at url. The returned function writes
// to the database at each interval until its context ends, and then closes them. It omits a probe while
// every connection has an earlier one open, so no latency includes a queue of the probes' own.
func (r *recorder) startWriteProbes(
	ctx context.Context, databaseIndex int, url string, connectionCount int32, interval time.Duration,
) (func(context.Context), error) {
	pool, err := openPool(ctx, fmt.Sprint(url, "&pool_min_conns=", connectionCount), connectionCount, nil)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) {
		defer pool.Close()
		next, connections := rand.N(interval), semaphore.NewWeighted(int64(connectionCount))
		r.runSchedule(ctx, func() (operation, time.Duration) {
			defer func() { next = interval }()
			// The keys are apart from those of the requests, since a probe invalidates no cache.
			return operation{Kind: kindWriteProbe, Database: uint16(databaseIndex), Key: keyCount + rand.Int32N(keyCount)}, next
		}, func(ctx context.Context, _ *operation, query string) (string, error) {
			if !connections.TryAcquire(1) {
				return "", errOmitted
			}
			defer connections.Release(1)
			connection, err := pool.Acquire(ctx)
			if err != nil {
				return "", errors.Join(errNotSent, err)
			}
			defer connection.Release()
			return incrementCounter(ctx, connection, query)
		})
	}, nil
}
