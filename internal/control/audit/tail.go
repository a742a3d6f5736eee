package audit

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
)

// maxTailByteCount limits the offsets of the pages that one call of ReadTail reads.
const maxTailByteCount = 1 << 20

// ReadTail returns the stored entries from offset on, and the offset at which to continue. If
// hasMore is set, the next call has further entries.
func (l Log) ReadTail(ctx context.Context, offset int64) (entries []api.AuditEntry, nextOffset int64, hasMore bool, err error) {
	current, _, err := l.readHead(ctx)
	if err != nil {
		return nil, 0, false, err
	}
	if offset > current.ByteCount {
		// The offset belongs to a store that has been replaced.
		offset = 0
	}
	offset = max(offset, current.ByteCount-l.MaxByteCount, 0)
	nextOffset = min(offset+maxTailByteCount, current.ByteCount)
	entries, err = l.readPages(ctx, formatPageKey(offset), clientv3.WithRange(formatPageKey(nextOffset)))
	return entries, nextOffset, nextOffset < current.ByteCount, err
}

// ReadBounds returns the offsets of the oldest entry that ReadTail still returns, and of the end of the log.
func (l Log) ReadBounds(ctx context.Context) (start, end int64, err error) {
	current, _, err := l.readHead(ctx)
	return max(current.ByteCount-l.MaxByteCount, 0), current.ByteCount, err
}
