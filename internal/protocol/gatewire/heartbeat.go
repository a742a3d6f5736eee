package gatewire

import "time"

// PurposeHeartbeat shows that the relay Hello.RelayID is running and can hear the gate. While it has
// sessions at a gate, it echoes one byte from the gate each HeartbeatInterval.
const PurposeHeartbeat Purpose = "heartbeat"

// PurposeAbort says that the proxy has no session left on the shared connection Hello.ConnectionID, whose path may have lost
// the closes. It has no answer.
const PurposeAbort Purpose = "abort"

const (
	// HeartbeatInterval separates the heartbeats of one relay.
	HeartbeatInterval = 250 * time.Millisecond
	// SilenceTimeout is the time without a heartbeat after which a gate ends the transactions of that connection.
	SilenceTimeout = 2 * time.Second
)

// The values of a heartbeat.
const (
	HeartbeatRegular = 0
	// HeartbeatUrgent asks for an early echo, for which requests are waiting.
	HeartbeatUrgent = 1
)
