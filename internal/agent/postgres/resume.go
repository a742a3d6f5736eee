package postgres

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/domain"
)

const resumeQueryTimeout = 200 * time.Millisecond

// resumeReplication sends upstream a later start than the WAL receiver's query asks for, and reports
// whether it has. The receiver always asks for the start of a segment, and so would fetch up to a whole
// one again before it acknowledges anything new. It writes each message at the LSN that the message names.
func (e *Engine) resumeReplication(ctx context.Context, requested segmentFile, upstream io.Writer) (isSent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, resumeQueryTimeout)
	defer cancel()
	progress, err := e.ReadProgress(ctx)
	if err != nil {
		// A standby answers only once it is consistent.
		return false, nil
	}
	start := prepareSegment(e.walDirectory, requested, progress.Position)
	if start == requested.start {
		return false, nil
	}
	message, err := (&pgproto3.Query{String: fmt.Sprintf(startReplicationFormat, start, requested.timeline)}).Encode(nil)
	if err == nil {
		_, err = upstream.Write(message)
	}
	return true, err
}

// parseNextTimeline reads the row with which a WAL sender ends a timeline, and returns the start of the next one.
func parseNextTimeline(body []byte) (start domain.Position, isNextTimeline bool) {
	var row pgproto3.DataRow
	if row.Decode(body) != nil || len(row.Values) != 2 {
		return start, false
	}
	start, err := parsePosition(string(bytes.Join(row.Values, []byte(" "))))
	return start, err == nil
}

// prepareSegment returns the LSN before which the file of requested is complete, given that the standby
// has replayed up to replayed. For a new timeline, it copies that part from the parent's file.
func prepareSegment(walDirectory string, requested segmentFile, replayed domain.Position) domain.LSN {
	_, segmentSize, err := listSegments(walDirectory)
	if err != nil || replayed.LSN <= requested.start+pageSize || replayed.LSN > requested.start+segmentSize || replayed.Timeline > requested.timeline {
		return requested.start
	}
	// The last replayed page is sent again, so that the receiver always has something to acknowledge.
	start := (replayed.LSN - 1) / pageSize * pageSize
	source := walReader{directory: walDirectory, timeline: replayed.Timeline, segmentSize: segmentSize}
	defer source.closeFile()
	if !source.loadPage(requested.start) || !source.loadPage(start) {
		return requested.start
	}
	if replayed.Timeline == requested.timeline {
		return start
	}
	existing := walReader{directory: walDirectory, timeline: requested.timeline, segmentSize: segmentSize}
	defer existing.closeFile()
	// Records that are in the file but not replayed yet may have been acknowledged.
	if existing.scanSegment(requested.start, requested.start) > replayed.LSN ||
		copySegmentPrefix(source.file, filepath.Join(walDirectory, requested.formatName(segmentSize)), start-requested.start, segmentSize) != nil {
		return requested.start
	}
	return start
}
