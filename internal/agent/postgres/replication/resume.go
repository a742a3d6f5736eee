package replication

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

const resumeQueryTimeout = 200 * time.Millisecond

// resumeReplication sends upstream a later start than the WAL receiver's query asks for, and reports
// whether it has. The receiver always asks for the start of a segment, and so would fetch up to a whole
// one again before it acknowledges anything new. It writes each message at the LSN that the message names.
func (s *inboundStream) resumeReplication(ctx context.Context, requested pgdata.Segment) (isSent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, resumeQueryTimeout)
	defer cancel()
	progress, err := s.streams.ReadProgress(ctx)
	if err != nil {
		// A standby answers only once it is consistent.
		return false, nil
	}
	start := s.log.PrepareSegment(requested, progress.Position)
	if start == requested.Start {
		return false, nil
	}
	return true, s.sendStart(domain.Position{Timeline: requested.Timeline, LSN: start})
}

// sendStart needs a receiver that awaits a reply, so that no other message is being written.
func (s *inboundStream) sendStart(start domain.Position) error {
	return s.toUpstream.writeMessages(&pgproto3.Query{String: fmt.Sprintf(startReplicationFormat, start.LSN, start.Timeline)})
}

// parseNextTimeline reads the row with which a WAL sender ends a timeline, and returns the start of the next one.
func parseNextTimeline(body []byte) (start domain.Position, isNextTimeline bool) {
	var row pgproto3.DataRow
	if row.Decode(body) != nil || len(row.Values) != 2 {
		return start, false
	}
	start, err := pgdata.ParsePosition(string(bytes.Join(row.Values, []byte(" "))))
	return start, err == nil
}
