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

// A drain half-closes the instance's connection once that has been idle for quietTime after a reply. Failing that, it drops the client's next
// request from requestCutDelay on, and any of its bytes from uploadCutDelay on. Both ends then get a reset, so that neither takes a truncated
// stream for a complete one. Together with defaultStreamDrainTimeout, tunnelDrainTimeout is within the 30 s of a rollback.
const (
	quietTime       = 20 * time.Millisecond
	requestCutDelay = 2 * time.Second
	uploadCutDelay  = 4 * time.Second
	// replyTimeout is how long an instance can still answer after bytes have been dropped.
	replyTimeout       = 2 * time.Second
	tunnelDrainTimeout = uploadCutDelay + replyTimeout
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

	// These start as requestCutDelay and tunnelDrainTimeout.
	requestCutDelay, drainTimeout time.Duration

	// admitsInput, if set, follows each read from the client, and may block. If it returns false, both ends are reset.
	admitsInput func() bool
	isRefused   atomic.Bool

	draining   context.Context
	startDrain context.CancelFunc
	// drainTime is the start of the drain, and dropTime that of the dropping. Each is 0 before.
	drainTime, dropTime atomic.Int64
	isUploadCut         atomic.Bool
}

func newTunnelRelay(client, instance io.ReadWriteCloser, recordOutcome func(api.Outcome, time.Duration)) *tunnelRelay {
	r := &tunnelRelay{client: client, instance: instance, startTime: getUptime(), recordOutcome: recordOutcome}
	r.requestCutDelay, r.drainTimeout = requestCutDelay, tunnelDrainTimeout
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
	r.closeEnds(isOrderly)
}

func (r *tunnelRelay) closeEnds(isOrderly bool) {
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
	for err := error(nil); err == nil || errors.Is(err, errWriteEnded); {
		if downloadEnded == nil && (uploadEnded == nil || r.isUploadCut.Load()) {
			return true
		}
		select {
		case err = <-uploadEnded:
			if uploadEnded = nil; r.isRefused.Load() {
				return false
			}
		case err = <-downloadEnded:
			downloadEnded = nil
			isCausedByInstance := !errors.Is(err, errWriteEnded) && !r.upload.hasInputEnded.Load() && !r.isUploadCut.Load() && ctx.Err() == nil
			r.settleOutcome(isCausedByInstance && (err != nil || r.download.firstByteTime.Load() == 0))
		case <-overdue:
			r.settleOutcome(false)
		case <-drainStarted:
			r.drainTime.Store(getUptime())
			drainStarted, drainTicks, aborted = nil, time.Tick(quietTime), time.After(r.drainTimeout)
		case <-drainTicks:
			if !r.continueDrain() {
				return false
			}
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

func measureSince(uptime int64) time.Duration { return time.Duration(getUptime() - uptime) }

// continueDrain returns false once the connection is to be reset.
func (r *tunnelRelay) continueDrain() bool {
	replyTime := r.download.lastByteTime.Load()
	if dropTime := r.dropTime.Load(); dropTime != 0 {
		// A sender that gets no replies must learn at once that its bytes are lost.
		return measureSince(dropTime) < replyTimeout && replyTime != 0 && measureSince(replyTime) < uploadCutDelay
	}
	if r.isAnswered() && measureSince(replyTime) >= quietTime && !r.isUploadCut.Swap(true) {
		// With TLS, it waits for a running write.
		go func() { _ = http1.CloseWrite(r.instance) }()
	}
	return true
}

func (r *tunnelRelay) admitUpload() bool {
	if r.admitsInput != nil && !r.admitsInput() {
		r.isRefused.Store(true)
		return false
	}
	drainTime := r.drainTime.Load()
	if drainTime == 0 {
		return true
	}
	if elapsed := measureSince(drainTime); r.isUploadCut.Load() || elapsed >= uploadCutDelay || elapsed >= r.requestCutDelay && r.isAnswered() {
		r.isUploadCut.Store(true)
		r.dropTime.Store(getUptime())
		return false
	}
	return true
}
