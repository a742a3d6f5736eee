package domain

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const edgeHashSize = 4

// PlanBasis records what a plan was computed from, so that later traffic can be compared with it.
type PlanBasis struct {
	RoundTripTime time.Duration `json:"rtt_ns"`
	// EdgeHashes holds 4 bytes for each known edge. The names of a large estate's edges would exceed
	// the size limit of a plan.
	EdgeHashes []byte `json:"edge_hashes"`
}

func hashEdge(from, to string) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(xxhash.Sum64String(from+"\x00"+to)))
}

// AddEdge records the calls from one node to another as known.
func (b *PlanBasis) AddEdge(from, to string) {
	b.EdgeHashes = append(b.EdgeHashes, hashEdge(from, to)...)
}

// IndexEdges returns a function that reports whether an edge is known.
func (b *PlanBasis) IndexEdges() func(from, to string) bool {
	isKnown := map[string]bool{}
	for hash := range slices.Chunk(b.EdgeHashes, edgeHashSize) {
		isKnown[string(hash)] = true
	}
	return func(from, to string) bool { return isKnown[string(hashEdge(from, to))] }
}
