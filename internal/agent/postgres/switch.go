package postgres

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxTailSize limits the log that is sent ahead of the WAL senders.
	maxTailSize = 256 << 10
	// With archive_mode=always, the replicas' segments must be identical, padding included.
	switchQuery = "SELECT pg_switch_wal() WHERE current_setting('archive_mode') <> 'always'"
)

// switchSegment ends the log at a segment boundary, where a promotion need not copy a segment. It sends
// the switch record as soon as that is in the file, while the server still writes the padding. It reads
// the log from the record at flushedLSN, and returns its end.
func (e *Engine) switchSegment(ctx context.Context, reader *walReader, flushedLSN domain.LSN) (domain.LSN, error) {
	answer := make(chan error, 1)
	go func() {
		// The query lasts until the sealed server is resumed or killed.
		_, err := e.pool.Exec(context.WithoutCancel(ctx), switchQuery)
		answer <- err
	}()
	for logEnd, startedAt := flushedLSN, time.Now(); ; {
		isAnswered := len(answer) > 0
		for record := range reader.readRecords(logEnd) {
			logEnd = record.end
			if record.resourceManager == resourceManagerTransaction {
				// A commit that the primary has not flushed would count as saved on one disk.
				flushedLSN = record.end
			}
			if record.isSwitch() {
				tail, err := reader.readTail(flushedLSN, record)
				if err == nil {
					e.announceTail(tail)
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

// readTail returns the tail of the switch record that was read last. Its records begin at minLSN or later.
func (r *walReader) readTail(minLSN domain.LSN, record walRecord) (segmentTail, error) {
	size := min(record.paddingStart-max(minLSN, r.fileSegment), maxTailSize)
	tail := segmentTail{timeline: r.timeline, records: make([]byte, size), paddingStart: record.paddingStart, end: record.end}
	_, err := r.file.ReadAt(tail.records, int64(record.paddingStart-size-r.fileSegment))
	return tail, err
}
