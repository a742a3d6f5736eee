package pgdata

import (
	"siteshift.example/siteshift/internal/domain"
)

// maxReceivedSize limits the memory of a ReceivedWAL, and the duration of IsValid.
const maxReceivedSize = 128 << 10

// ReceivedWAL holds the latest contiguous part of a stream, so that its records can be checked without a system call.
// It is not safe for concurrent use.
type ReceivedWAL struct {
	reader Reader
	// content begins at start, which is the start of a page.
	start   domain.LSN
	content []byte
}

// NewReceivedWAL returns an empty ReceivedWAL for a stream of l.
func (l Log) NewReceivedWAL() *ReceivedWAL {
	w := &ReceivedWAL{}
	w.reader.log, w.reader.received, w.reader.isMemoryOnly = l, w, true
	return w
}

// Clear discards the content.
func (w *ReceivedWAL) Clear() { w.content = w.content[:0] }

func (w *ReceivedWAL) getEnd() domain.LSN { return w.start + domain.LSN(len(w.content)) }

// Append adds data, which begins at start. After a gap or beyond maxReceivedSize, the content restarts at the next page.
func (w *ReceivedWAL) Append(start domain.LSN, data []byte) {
	if len(w.content) == 0 || start != w.getEnd() || len(w.content)+len(data) > maxReceivedSize {
		w.Clear()
		w.start = alignLSN(start, PageSize)
		data = data[min(int(w.start-start), len(data)):]
	}
	w.content = append(w.content, data...)
}

// IsValid reports whether the content has a chain of valid records from start to exactly end. If so, it discards the pages before that of end.
func (w *ReceivedWAL) IsValid(start, end domain.LSN) bool {
	if start < w.start || end > w.getEnd() {
		return false
	}
	// The page that was read last may have grown since.
	w.reader.pageLSN = 0
	for record := range w.reader.readChain(start) {
		if record.End == end {
			lastPage := end - end%PageSize
			w.start, w.content = lastPage, w.content[:copy(w.content, w.content[lastPage-w.start:])]
		}
		if record.End >= end {
			return record.End == end
		}
	}
	return false
}

// readPage copies the received part of the page at lsn, and leaves the rest of page unchanged. w may be nil.
func (w *ReceivedWAL) readPage(lsn domain.LSN, page *[PageSize]byte) bool {
	if w == nil || lsn < w.start || lsn >= w.getEnd() {
		return false
	}
	copy(page[:], w.content[lsn-w.start:])
	return true
}
