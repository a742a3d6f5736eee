package relay

import "siteshift.example/siteshift/internal/transport/eventloop"

const (
	// recoveryTimeoutCount is the number of echoTimeouts that a silent connection gets beside a working one.
	recoveryTimeoutCount = 3
	// maxBackoffTimeoutCount covers TCP's longest retransmission timeout.
	maxBackoffTimeoutCount = 120
)

// outageTracker decides when a retired connection has failed for good. It counts timeouts, so that a pause of the proxy uses up only one.
type outageTracker struct {
	receiveCount uint64
	// These count the timeouts since the last input: without a working replacement, and with one.
	outageCount, replacedCount int
}

// recordTimeout reports whether the sessions of retired have to end. replacement is nil unless a newer connection to its gate works.
func (o *outageTracker) recordTimeout(retired, replacement *eventloop.Multiplexer) (hasFailed bool) {
	if receiveCount := retired.GetReceiveCount(); receiveCount != o.receiveCount {
		// The heartbeat is behind that input, and the gate waits for its echo.
		retired.SendKeepalive()
		*o = outageTracker{receiveCount: receiveCount}
		return false
	}
	if replacement == nil {
		o.outageCount++
		return false
	}
	limit := recoveryTimeoutCount
	if replacement.GetRemoteAddress() == retired.GetRemoteAddress() {
		// The path has returned, and an exponential backoff can last as long as its outage did.
		limit += min(o.outageCount, maxBackoffTimeoutCount)
	}
	o.replacedCount++
	return o.replacedCount >= limit
}
