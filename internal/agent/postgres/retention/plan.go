package retention

import (
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	minReserveSize, maxReserveSize = 512 << 20, 4 << 30
	// throttleFreeSize is the free space below which writers may be throttled, unless the reserve is smaller.
	throttleFreeSize = 1 << 30
	// maxUnsavedSize is how far a primary that is short of space may be ahead of its most advanced standby.
	maxUnsavedSize = 64 << 20
	// cancelFreeSize is the free space below which throttled statements are cancelled, since a full WAL disk crashes the server.
	cancelFreeSize = 128 << 20
)

// observation describes a server's WAL at one moment.
type observation struct {
	// endLSN is a primary's flush position or a standby's replay position.
	endLSN domain.LSN
	// savedLSN is the start of the WAL that must be kept even on a full disk.
	savedLSN domain.LSN
	// oldestLSN is the start of the oldest segment.
	oldestLSN   domain.LSN
	segmentSize domain.LSN
	// slotLimit is the size at which the server invalidates a slot, or 0.
	slotLimit domain.LSN
	disk      durable.DiskSpace
	// readers holds the LSN from which each reader needs the WAL.
	readers map[string]domain.LSN
}

// plan is what a server retains.
type plan struct {
	restartLSN domain.LSN
	// reader is the least advanced one whose WAL exists, and readerLSN its position.
	reader    string
	readerLSN domain.LSN
	// remainingSize is the WAL that can be written before that reader's is given up.
	remainingSize domain.LSN
}

func getReserveSize(disk durable.DiskSpace) uint64 {
	return min(max(disk.TotalSize/10, minReserveSize), maxReserveSize)
}

// subtractClamped returns 0 for a negative difference.
func subtractClamped[Size ~uint64](minuend, subtrahend Size) Size {
	return minuend - min(minuend, subtrahend)
}

func computePlan(o observation) plan {
	result := plan{readerLSN: o.endLSN}
	for name, lsn := range o.readers {
		if lsn >= o.oldestLSN && (lsn < result.readerLSN || lsn == result.readerLSN && name > result.reader) {
			result.reader, result.readerLSN = name, lsn
		}
	}
	reserveSize := getReserveSize(o.disk)
	result.remainingSize = domain.LSN(subtractClamped(o.disk.FreeSize, reserveSize))
	var minLSN domain.LSN
	if result.remainingSize == 0 {
		minLSN = o.oldestLSN + domain.LSN(reserveSize-o.disk.FreeSize) + o.segmentSize
	}
	if o.slotLimit != 0 {
		usableSize := o.slotLimit / 2
		minLSN = max(minLSN, subtractClamped(o.endLSN, usableSize))
		result.remainingSize = min(result.remainingSize, subtractClamped(usableSize, o.endLSN-result.readerLSN))
	}
	// A replica's last record, which an election compares, may begin in the segment before its position.
	result.restartLSN = max(subtractClamped(result.readerLSN, o.segmentSize), minLSN)
	result.restartLSN = min(result.restartLSN, subtractClamped(o.savedLSN, o.segmentSize))
	return result
}

// getUnsavedLimit returns the size of unsaved WAL at which a primary's writers are throttled, or 0 if there is none.
func getUnsavedLimit(disk durable.DiskSpace, slotLimit domain.LSN) domain.LSN {
	limit := slotLimit / 4
	if disk.FreeSize < min(getReserveSize(disk), throttleFreeSize) && (limit == 0 || limit > maxUnsavedSize) {
		return maxUnsavedSize
	}
	return limit
}
