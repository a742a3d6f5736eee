package postgres

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxTailSize limits the log that is sent ahead of the WAL senders.
	maxTailSize = 256 << 10
	// With archive_mode=always, a standby would archive the segment before its agent could check the padding.
	switchQuery = "SELECT pg_switch_wal() WHERE current_setting('archive_mode') <> 'always'"
)

// switchSegment ends the log at a segment boundary, where a promotion need not copy a segment. It sends
// the switch record as soon as that is in the file, while the server still writes the padding. It reads
// the log from the record at flushedLSN, and returns its end.
func (e *Engine) switchSegment(ctx context.Context, reader *pgdata.Reader, flushedLSN domain.LSN) (domain.LSN, error) {
	defer e.streams.ExpectSwitch()()
	answer := make(chan error, 1)
	go func() {
		// The query lasts until the sealed server is resumed or killed.
		_, err := e.Pool.Exec(context.WithoutCancel(ctx), switchQuery)
		answer <- err
	}()
	for logEnd, startedAt := flushedLSN, time.Now(); ; {
		isAnswered := len(answer) > 0
		for record := range reader.ReadRecords(logEnd, pgdata.NoLimit) {
			logEnd = record.End
			if record.IsTransactionRecord() {
				// A commit that the primary has not flushed would count as saved on one disk.
				flushedLSN = record.End
			}
			if record.IsSwitch() {
				records, err := reader.ReadTail(record, flushedLSN, maxTailSize)
				if err == nil {
					e.streams.AnnounceSwitch(e.primaryTimeline, record, records)
				}
				return logEnd, err
			}
		}
		if isAnswered {
			return logEnd, <-answer
		}
		if err := awaitNextPoll(ctx, startedAt); err != nil {
			return logEnd, err
		}
	}
}
