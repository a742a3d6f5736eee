package gatewire

import "time"

// PurposeHeartbeat shows that the relay Hello.RelayID is running and can hear the gate. While it has
// sessions at a gate, it echoes one byte from the gate each HeartbeatInterval.
const PurposeHeartbeat Purpose = "heartbeat"

const (
	// HeartbeatInterval separates the heartbeats of one relay.
	HeartbeatInterval = 250 * time.Millisecond
	// SilenceTimeout is the time without a heartbeat after which a gate ends the relay's transactions.
	SilenceTimeout = 2 * time.Second
)

// The values of a heartbeat.
const (
	HeartbeatRegular = 0
	// HeartbeatUrgent asks for an early echo, for which requests are waiting. The relay first passes on the closes of its
	// clients, also those that are behind input which the gate has not taken.
	HeartbeatUrgent = 1
	// HeartbeatPrompt has no echo. It asks a relay with Hello.AcceptsPrompts to send a pending one at once.
	HeartbeatPrompt = 2
)
