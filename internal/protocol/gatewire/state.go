package gatewire

import (
	"bytes"
	"encoding/gob"
	"fmt"
)

const stateFormatVersion = 1

// EncodeState encodes a session's state for Transfer.State. It uses gob because the strings in a
// state are in the client's encoding, which JSON would alter.
func EncodeState(state any) ([]byte, error) {
	buffer := bytes.NewBuffer([]byte{stateFormatVersion})
	if err := gob.NewEncoder(buffer).Encode(state); err != nil {
		return nil, err
	}
	if buffer.Len() > MaxStateSize {
		return nil, fmt.Errorf("session state of %d bytes exceeds the limit of %d bytes", buffer.Len(), MaxStateSize)
	}
	return buffer.Bytes(), nil
}

// DecodeState decodes the output of EncodeState. An empty input leaves destination unchanged.
func DecodeState(encoded []byte, destination any) error {
	if len(encoded) == 0 {
		return nil
	}
	if encoded[0] != stateFormatVersion {
		return fmt.Errorf("session state has format version %d, expected %d", encoded[0], stateFormatVersion)
	}
	return gob.NewDecoder(bytes.NewReader(encoded[1:])).Decode(destination)
}

// ImmovableError reports session state that cannot be transferred. The session remains usable on
// its current server.
type ImmovableError struct{ Reason string }

func (e *ImmovableError) Error() string { return "the session has " + e.Reason }

// FinalReplyError ends a session in flight, after Reply has been sent to its client.
type FinalReplyError struct {
	Reason string
	Reply  []byte
}

func (e *FinalReplyError) Error() string { return e.Reason }
