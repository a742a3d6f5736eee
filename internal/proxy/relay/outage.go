package relay

import (
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	// recoveryTimeoutCount is the number of echoTimeouts that a silent connection gets beside a working one.
	recoveryTimeoutCount = 3
	// maxBackoffTimeoutCount covers TCP's longest retransmission timeout.
	maxBackoffTimeoutCount = 120
	// maxEndedCount bounds gateClient.endedIDs on a path that accepts connections and delivers no heartbeat.
	maxEndedCount = 64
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

func (g *gateClient) recordEndedConnection(connectionID string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.endedIDs) < maxEndedCount {
		g.endedIDs = append(g.endedIDs, connectionID)
	}
}

// reportEndedConnections uses a connection that works. The gate would keep their idle sessions, with their locks, until its kernel gave up.
func (g *gateClient) reportEndedConnections(working *eventloop.Multiplexer) {
	g.mutex.Lock()
	endedIDs := g.endedIDs
	g.endedIDs = nil
	g.mutex.Unlock()
	for _, connectionID := range endedIDs {
		gate, err := working.OpenStream()
		if err == nil {
			err = gatewire.WriteHello(gate, gatewire.Hello{Purpose: gatewire.PurposeAbort, Resource: g.relay.Resource, ConnectionID: connectionID}, nil)
			_ = gate.Close() // The hello precedes the close.
		}
		if err != nil {
			g.recordEndedConnection(connectionID)
		}
	}
}
