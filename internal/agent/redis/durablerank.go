package redis

import (
	"math"

	"siteshift.example/siteshift/internal/domain"
)

// GetDurableRank returns the rank that a copy with rank has after a restart, which forgets the size of the stream since its marker.
func GetDurableRank(rank domain.Position) domain.Position {
	tailMask := domain.LSN(math.MaxUint32)
	if rank.LSN >= wideCount<<32 {
		tailMask = math.MaxUint16
	}
	// A rank on timeline 0 has no tail, and the largest tail comes from the marker itself.
	if rank.Timeline != 0 && rank.LSN&tailMask != tailMask {
		rank.LSN &^= tailMask
	}
	return rank
}
