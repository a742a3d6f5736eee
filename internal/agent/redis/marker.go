package redis

import (
	"context"
	"fmt"
	"math"
	"strings"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	markerFormat = "version=1 epoch=%d count=%d offset=%d sealed=%t author=%q"
	// savedFormat, originFormat and synchronousSuffix follow markerFormat. Releases that do not know them ignore them.
	savedFormat       = " saved=%d"
	originFormat      = " origin=%x"
	synchronousSuffix = " synchronous"
	// From wideCount on, a position has 47 bits for the count and 16 for the tail, instead of 31 and 32.
	wideCount = 1 << 31
	// adoptionEpoch is that of the markers of an attached primary that has no record yet.
	adoptionEpoch = ownership.FirstEpoch - 1
)

// Data without this resource's origin ranks on timeline 0, below all data that has it. From the lowest: another
// resource's, unmarkedPosition, and that with a marker of release d60c6e8, which names no origin.
const (
	countBitCount    = 44
	unknownOriginBit = 1 << 63
)

// unmarkedPosition is that of data which was loaded before any primary was appointed.
var unmarkedPosition = domain.Position{LSN: unknownOriginBit >> 1}

// marker orders the copies of a Redis that holds data. It is part of the data, since a restart from
// the append-only file forgets the replication ID and offset.
type marker struct {
	epoch domain.Epoch
	count uint64
	// offset is the author's replication offset just before the marker.
	offset uint64
	// isSealed marks the last write of a primary.
	isSealed bool
	author   string
	// isSynchronous is set if the author confirms no write without a later marker on a majority.
	isSynchronous bool
	// savedCount, unless 0, is the count of an earlier marker of this epoch that was on a majority.
	savedCount uint64
	// origin identifies the resource. It is zero in the markers of release d60c6e8.
	origin uint64
}

func (m marker) encode() string {
	encoded := fmt.Sprintf(markerFormat+savedFormat+originFormat, m.epoch, m.count, m.offset, m.isSealed, m.author, m.savedCount, m.origin)
	if m.isSynchronous {
		encoded += synchronousSuffix
	}
	return encoded
}

// getPosition ranks a copy by its marker, and then by the replication stream that it has received since, up
// to offset, so that the others can follow it without a full synchronization. An author that was not
// synchronous may have confirmed writes that only its own copy has.
func (m marker) getPosition(agent string, offset uint64) domain.Position {
	tailSize := min(max(offset, m.offset)-m.offset, math.MaxUint32-1)
	if m.isSealed || !m.isSynchronous && m.author == agent {
		tailSize = math.MaxUint32
	}
	lsn := m.count<<32 | tailSize
	if m.count >= wideCount {
		lsn = wideCount<<32 | (m.count-wideCount)<<16 | min(tailSize, math.MaxUint16)
	}
	return domain.Position{Timeline: domain.Timeline(m.epoch), LSN: domain.LSN(lsn)}
}

// getForeignPosition ranks a copy of another resource below any other data, and by epoch and count among its like.
func (m marker) getForeignPosition() domain.Position {
	return domain.Position{LSN: domain.LSN(uint64(m.epoch)<<countBitCount | m.count)}
}

// getUnknownOriginPosition keeps the order of getPosition among restarted copies.
func (m marker) getUnknownOriginPosition(agent string) domain.Position {
	hasLargestTail := m.getPosition(agent, 0).LSN & 1
	return domain.Position{LSN: unknownOriginBit | m.getForeignPosition().LSN<<1 | hasLargestTail}
}

// getSavedRank returns a rank that the author's site has saved, or zero.
func (m marker) getSavedRank() domain.Position {
	if m.savedCount == 0 {
		return domain.Position{}
	}
	return marker{epoch: m.epoch, count: m.savedCount, isSynchronous: true}.getPosition("", 0)
}

// readMarker returns the zero marker for data without one. It waits while the server is loading.
func (e *Engine) readMarker(ctx context.Context) (m marker, err error) {
	values, err := e.loadValues(ctx, markerLibrary)
	for goredis.HasErrorPrefix(err, "LOADING") && clock.Sleep(ctx, startPollDelay) == nil {
		values, err = e.loadValues(ctx, markerLibrary)
	}
	if err != nil || len(values) == 0 {
		return m, err
	}
	fields := strings.NewReader(values[0])
	if _, err := fmt.Fscanf(fields, markerFormat, &m.epoch, &m.count, &m.offset, &m.isSealed, &m.author); err != nil {
		return m, fmt.Errorf("function %s returns %q: %w", markerLibrary, values[0], err)
	}
	// The markers of d60c6e8 end here.
	_, _ = fmt.Fscanf(fields, savedFormat+originFormat, &m.savedCount, &m.origin)
	m.isSynchronous = strings.HasSuffix(values[0], synchronousSuffix)
	return m, nil
}

// measureData returns this copy's marker and its rank in an election, which is zero if it is empty.
func (e *Engine) measureData(ctx context.Context) (found marker, rank domain.Position, err error) {
	found, err = e.readMarker(ctx)
	if err != nil {
		return found, rank, err
	}
	progress, err := e.ReadProgress(ctx)
	switch {
	case e.isForeign(found):
		rank = found.getForeignPosition()
	case found != marker{} && found.origin == 0:
		rank = found.getUnknownOriginPosition(e.Agent.Name)
	case found != marker{} && found.author != e.Agent.Name:
		// After a restart of both, a standby has the later writes of direct clients, since it covers each with a checksum at once.
		rank = found.getPosition(e.Agent.Name, max(uint64(progress.Position.LSN), found.offset+1))
	case found != marker{}:
		rank = found.getPosition(e.Agent.Name, uint64(progress.Position.LSN))
	case progress.KeyCount > 0:
		rank = unmarkedPosition
	}
	return found, rank, err
}
