package httpproxy

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/proxy/http1"
)

// A drain ends the upload at the best moment that it has found so far: quietTime after a reply; from requestCutDelay on, also before a
// request that follows a reply; and at uploadCutDelay in any case. The instance can answer until tunnelDrainTimeout. Together with
// defaultStreamDrainTimeout, that is within the 30 s of a rollback.
const (
	quietTime          = 20 * time.Millisecond
	requestCutDelay    = 2 * time.Second
	uploadCutDelay     = 4 * time.Second
	tunnelDrainTimeout = 6 * time.Second
)

// An idle direction holds only a small buffer.
const smallBufferSize, largeBufferSize = 2 << 10, 128 << 10

var largeBuffers = sync.Pool{New: func() any { return new([largeBufferSize]byte) }}

var errWriteEnded = errors.New("the destination takes no more bytes")

// direction is one half of a tunnel. Its times are results of getUptime, or 0.
type direction struct {
	firstByteTime, lastByteTime atomic.Int64
	hasInputEnded               atomic.Bool
	// ended receives nil after an orderly end of the source, errWriteEnded, or the source's error.
	ended  chan error
	buffer [smallBufferSize]byte
}

// copyBytes copies until source ends, destination fails, or admitsBytes returns false.
func (d *direction) copyBytes(destination io.Writer, source io.Reader, admitsBytes func() bool) error {
	for buffer := d.buffer[:]; ; {
		size, err := source.Read(buffer)
		if size > 0 {
			if !admitsBytes() {
				return errWriteEnded
			}
			now := getUptime()
			d.firstByteTime.CompareAndSwap(0, now)
			d.lastByteTime.Store(now)
			if _, err := destination.Write(buffer[:size]); err != nil {
				return errWriteEnded
			}
		}
		switch {
		case err != nil:
			d.hasInputEnded.Store(true)
			return err
		case size == smallBufferSize && len(buffer) == smallBufferSize:
			buffer = largeBuffers.Get().(*[largeBufferSize]byte)[:]
		case size < smallBufferSize && len(buffer) == largeBufferSize:
			largeBuffers.Put((*[largeBufferSize]byte)(buffer))
			buffer = d.buffer[:]
		}
	}
}

func (d *direction) runCopy(destination io.Writer, source io.Reader, admitsBytes func() bool) {
	defer panics.Recover(func(err error) { d.ended <- err })
	err := d.copyBytes(destination, source, admitsBytes)
	if err == io.EOF { //nolint:errorlint // An error that wraps io.EOF is a lost connection to a peer.
		_, err = http1.CloseWrite(destination), nil // The other direction finds a destination that has failed.
	}
	d.ended <- err
	if errors.Is(err, errWriteEnded) {
		// A source that is blocked in a write would not read what the other direction still has to deliver.
		_, _ = io.Copy(io.Discard, source)
	}
}

// tunnelRelay carries the bytes, half-closes and resets of one connection.
type tunnelRelay struct {
	client, instance io.ReadWriteCloser
	upload, download direction
	startTime        int64
	// recordOutcome is called at the end of the download or after api.OverdueAge, and again if the instance resets the connection later.
	recordOutcome func(outcome api.Outcome, replyTime time.Duration)
	isRecorded    bool

	draining                     context.Context
	startDrain                   context.CancelFunc
	cutsNextRequest, isUploadCut atomic.Bool
}

func newTunnelRelay(client, instance io.ReadWriteCloser, recordOutcome func(api.Outcome, time.Duration)) *tunnelRelay {
	r := &tunnelRelay{client: client, instance: instance, startTime: getUptime(), recordOutcome: recordOutcome}
	r.upload.ended, r.download.ended = make(chan error, 1), make(chan error, 1)
	r.draining, r.startDrain = context.WithCancel(context.Background())
	return r
}

// relayBytes returns once it has closed both ends.
func (r *tunnelRelay) relayBytes(ctx context.Context) {
	go r.upload.runCopy(r.instance, r.client, r.admitUpload)
	go r.download.runCopy(r.client, r.instance, func() bool { return true })
	isOrderly := r.awaitEnd(ctx)
	r.settleOutcome(false)
	for _, end := range [...]io.Closer{r.client, r.instance} {
		if !isOrderly {
			http1.SetResetOnClose(end, true)
		}
		_ = end.Close()
	}
}

func (r *tunnelRelay) awaitEnd(ctx context.Context) (isOrderly bool) {
	uploadEnded, downloadEnded, drainStarted, cancelled := r.upload.ended, r.download.ended, r.draining.Done(), ctx.Done()
	overdue := time.After(api.OverdueAge)
	var drainTicks, aborted <-chan time.Time
	var drainStartTime time.Time
	for err := error(nil); err == nil || errors.Is(err, errWriteEnded); {
		if downloadEnded == nil && (uploadEnded == nil || r.isUploadCut.Load()) {
			return true
		}
		select {
		case err = <-uploadEnded:
			uploadEnded = nil
		case err = <-downloadEnded:
			downloadEnded = nil
			isCausedByInstance := !errors.Is(err, errWriteEnded) && !r.upload.hasInputEnded.Load() && !r.isUploadCut.Load() && ctx.Err() == nil
			r.settleOutcome(isCausedByInstance && (err != nil || r.download.firstByteTime.Load() == 0))
		case <-overdue:
			r.settleOutcome(false)
		case <-drainStarted:
			drainStarted, drainStartTime, drainTicks, aborted = nil, time.Now(), time.Tick(quietTime), time.After(tunnelDrainTimeout)
		case <-drainTicks:
			r.continueDrain(time.Since(drainStartTime))
		case <-cancelled:
			// What the client sent before its reset is still delivered.
			cancelled, aborted = nil, time.After(messageTimeout)
		case <-aborted:
			return false
		}
	}
	return false
}

func (r *tunnelRelay) settleOutcome(hasFailed bool) {
	requestTime, replyTime := r.upload.firstByteTime.Load(), r.download.firstByteTime.Load()
	switch {
	case hasFailed:
		r.recordOutcome(api.OutcomeReset, 0)
	case r.isRecorded:
	case replyTime == 0 && requestTime != 0:
		r.recordOutcome(api.OutcomeNoReply, 0)
	case requestTime != 0 && requestTime < replyTime:
		r.recordOutcome(api.OutcomeSuccess, time.Duration(replyTime-requestTime))
	default:
		r.recordOutcome(api.OutcomeSuccess, time.Duration(max(0, replyTime-r.startTime)))
	}
	r.isRecorded = true
}

func (r *tunnelRelay) isAnswered() bool {
	return r.download.lastByteTime.Load() >= r.upload.lastByteTime.Load()
}

func (r *tunnelRelay) continueDrain(elapsed time.Duration) {
	r.cutsNextRequest.Store(elapsed >= requestCutDelay)
	if elapsed >= uploadCutDelay || r.isAnswered() && time.Duration(getUptime()-r.download.lastByteTime.Load()) >= quietTime {
		r.cutUpload()
	}
}

func (r *tunnelRelay) admitUpload() bool {
	if r.cutsNextRequest.Load() && r.isAnswered() {
		r.cutUpload()
	}
	return !r.isUploadCut.Load()
}

func (r *tunnelRelay) cutUpload() {
	if !r.isUploadCut.Swap(true) {
		// With TLS, it waits for a running write.
		go func() { _ = http1.CloseWrite(r.instance) }()
	}
}
