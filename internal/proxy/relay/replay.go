package relay

import "bytes"

// maxReplaySize is well above what the buffers on the way to a holding gate can take in. If
// a session exceeds it, only a redirect that needs the oldest bytes fails.
const maxReplaySize = 16 << 20

// maxIdleCapacity is the most memory that a nearly empty replayBuffer keeps.
const maxIdleCapacity = 256 << 10

// replayBuffer holds the client's bytes that the gate has not yet reported as consumed.
type replayBuffer struct {
	bytes.Buffer
	// offset is the position of the first held byte in the stream to the current gate.
	offset uint64
}

func (b *replayBuffer) append(data []byte) {
	b.Write(data)
	if excess := b.Len() - maxReplaySize; excess > 0 {
		b.discardUpTo(b.offset + uint64(excess))
	}
}

// discardUpTo frees the bytes before offset, and reports whether the rest of the stream is held.
func (b *replayBuffer) discardUpTo(offset uint64) bool {
	if offset < b.offset {
		return false
	}
	b.offset += uint64(len(b.Next(int(offset - b.offset))))
	if b.Len() < maxIdleCapacity/64 && b.Cap() > maxIdleCapacity {
		b.Buffer = *bytes.NewBuffer(bytes.Clone(b.Bytes()))
	}
	return b.offset == offset
}
