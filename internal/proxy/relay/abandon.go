package relay

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

const (
	closePollInterval = 20 * time.Millisecond
	// maxUncheckedFlushDuration is how long a gate without gatewire.FeatureCloseChecks may take no input before the request counts as delayed.
	maxUncheckedFlushDuration = 100 * time.Millisecond
	// minCheckDuration is the least delay that a check makes up for.
	minCheckDuration = 20 * time.Millisecond
)

var (
	errAbandoned         = errors.New("the client closed its connection while its request was waiting")
	errUploadInterrupted = errors.New("the session has left the gate")
	chunkBuffers         = sync.Pool{New: func() any { return new([maxChunkSize]byte) }}
)

// getInputAge returns the time since the client's last bytes arrived, which includes a pause of this process.
func (s *session) getInputAge() (age time.Duration) {
	_ = rawsocket.Control(eventloop.Unwrap(s.client), func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

// uploadMonitor is the proxy's side of gatewire.CloseCheck for one stream. The gate alone decides whether a close cancels a request.
type uploadMonitor struct {
	// ctx ends with the stream.
	ctx   context.Context
	spool *inputSpool
	gate  *eventloop.Conn
	// gateHasChecks is unset for a gate without gatewire.FeatureCloseChecks.
	gateHasChecks bool
	// signaled has an element after a signal from the gate.
	signaled        chan struct{}
	report          gatewire.CloseReport
	hasAnnouncedEnd bool
}

// newUploadMonitor calls resumeInput, on a new goroutine, when a check arrives.
func newUploadMonitor(ctx context.Context, spool *inputSpool, gate *eventloop.Conn, gateHasChecks bool, resumeInput func()) *uploadMonitor {
	m := &uploadMonitor{ctx: ctx, spool: spool, gate: gate, gateHasChecks: gateHasChecks, signaled: make(chan struct{}, 1)}
	gate.ObserveSignals(func() {
		select {
		case m.signaled <- struct{}{}:
		default:
		}
		go resumeInput()
	})
	return m
}

// reportBacklog precedes input behind which a close may be hidden.
func (m *uploadMonitor) reportBacklog() {
	if m.gateHasChecks && !m.report.HasBacklog {
		m.report.HasBacklog = true
		m.gate.SendSignal(m.report.EncodeSignal())
	}
}

func (m *uploadMonitor) hasPendingCheck() bool {
	return gatewire.DecodeCloseCheck(m.gate.GetSignal()).ID != m.report.CheckID
}

// answerCheck reads the input that the delay has kept unread. It fails rather than confirm a client whose close it may have missed.
func (m *uploadMonitor) answerCheck() error {
	check := gatewire.DecodeCloseCheck(m.gate.GetSignal())
	if check.ID == m.report.CheckID {
		return nil
	}
	hasBacklog := m.gate.IsCongested() || m.spool.hasBacklog()
	if hasBacklog {
		duration, isCanceled := max(minCheckDuration, check.Delay-m.spool.coveredDuration), func() bool { return m.ctx.Err() != nil }
		if err := m.spool.readAhead(duration, maxClientBufferSize, isCanceled, time.Sleep); err != nil {
			return err
		}
	}
	m.announceEnd()
	m.spool.coveredDuration, m.report = 0, gatewire.CloseReport{CheckID: check.ID, HasBacklog: hasBacklog}
	m.gate.SendSignal(m.report.EncodeSignal())
	return nil
}

// announceEnd passes on a close that has arrived, ahead of the input before it.
func (m *uploadMonitor) announceEnd() {
	if m.gateHasChecks && !m.hasAnnouncedEnd && m.spool.hasInputEnded() {
		m.hasAnnouncedEnd = true
		m.gate.AnnounceEnd()
	}
}

// flushRequests is gate.Flush, which also answers checks. It returns errUploadInterrupted if the stream has ended. Any other error ends the session.
func (m *uploadMonitor) flushRequests() error {
	if !m.gate.IsCongested() {
		if m.gate.Flush() != nil {
			return errUploadInterrupted
		}
		return m.answerCheck()
	}
	m.reportBacklog()
	result, startedAt := make(chan error, 1), time.Now()
	go func() { result <- m.gate.Flush() }()
	for {
		pollInterval, err := m.serveStalledUpload(time.Since(startedAt))
		if err != nil {
			return err
		}
		select {
		case err := <-result:
			if err != nil {
				return errUploadInterrupted
			}
			if time.Since(startedAt) > gatewire.AbandonAge {
				m.spool.coveredDuration = 0 // The next delay may be another one.
			}
			return m.answerCheck()
		case <-m.signaled:
		case <-time.After(pollInterval):
		}
	}
}

// serveStalledUpload takes one step for an upload of which the gate has taken nothing for stallDuration.
func (m *uploadMonitor) serveStalledUpload(stallDuration time.Duration) (pollInterval time.Duration, err error) {
	if err := m.answerCheck(); err != nil {
		return 0, err
	}
	hasRead := false
	if stallDuration > gatewire.AbandonAge {
		hasRead, err = m.spool.readDuringDelay(closePollInterval)
	}
	m.announceEnd()
	switch {
	case !m.gateHasChecks && stallDuration > maxUncheckedFlushDuration && m.spool.hasInputEnded():
		return 0, errAbandoned
	case hasRead:
		return 0, err
	}
	return closePollInterval, err
}
