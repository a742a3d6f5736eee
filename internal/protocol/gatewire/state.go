package gatewire

import (
	"fmt"
)

const (
	stateFormatVersion = 1
	// extendedFormatVersion has the same encoding. Releases cc449ca and 8fd8432b send it for a session with locks or temporary objects.
	extendedFormatVersion = 2
)

// EncodeState encodes a session's state for Transfer.State. It uses gob because the strings in a
// state are in the client's encoding, which JSON would alter.
func EncodeState(state any) ([]byte, error) {
	encoded, err := appendStream([]byte{stateFormatVersion}, state)
	if err != nil {
		return nil, err
	}
	if len(encoded) > MaxStateSize {
		return nil, &ImmovableError{Reason: fmt.Sprintf("%d bytes of state, which exceeds the limit of %d bytes", len(encoded), MaxStateSize)}
	}
	return encoded, nil
}

// DecodeState decodes the output of EncodeState. An empty input leaves destination unchanged.
func DecodeState(encoded []byte, destination any) error {
	if len(encoded) == 0 {
		return nil
	}
	if encoded[0] != stateFormatVersion && encoded[0] != extendedFormatVersion {
		return fmt.Errorf("session state has format version %d, expected %d or %d", encoded[0], stateFormatVersion, extendedFormatVersion)
	}
	return decodeStream(encoded[1:], destination)
}

// ImmovableError reports session state that cannot be transferred. The session remains usable on
// its current server.
type ImmovableError struct {
	Reason string
	// IsBlocking makes a handoff wait for the state to go, unless its order allows it to close sessions.
	IsBlocking bool
}

func (e *ImmovableError) Error() string { return "the session has " + e.Reason }

// FinalReplyError ends a session in flight, after Reply has been sent to its client.
type FinalReplyError struct {
	Reason string
	Reply  []byte
}

func (e *FinalReplyError) Error() string { return e.Reason }
