package pgdata

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
)

// zeros is never written, and so occupies no memory. A buffer of a segment's size would double an agent's heap.
var zeros [1 << 20]byte

// ClearPadding zeroes the file of timeline from start to the end of that segment. The writer of a switch
// record does so, and a recycled file that has not received those zeros holds old records there. The
// next sync of the file, by any process, makes the change durable.
func (l Log) ClearPadding(timeline domain.Timeline, start domain.LSN) error {
	offset := start % l.SegmentSize
	file, err := os.OpenFile(l.GetPath(Segment{timeline, start - offset}), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		// The WAL receiver creates the file with zeros.
		return nil
	} else if err != nil {
		return err
	}
	err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE, int64(offset), int64(l.SegmentSize-offset))
	if err != nil {
		// ZFS, NFS and tmpfs lack that operation.
		for err = nil; err == nil && offset < l.SegmentSize; offset += domain.LSN(len(zeros)) {
			_, err = file.WriteAt(zeros[:min(domain.LSN(len(zeros)), l.SegmentSize-offset)], int64(offset))
		}
	}
	return errors.Join(err, file.Close())
}

// ClearRecycledPadding is ClearPadding for use inside the write stall. It leaves a padding that begins with zeros to
// RepairPadding: such a file is new, unless a stream was interrupted in its padding.
func (l Log) ClearRecycledPadding(timeline domain.Timeline, start domain.LSN) error {
	offset := start % l.SegmentSize
	if file, err := os.Open(l.GetPath(Segment{timeline, start - offset})); err == nil {
		defer file.Close()
		// Every page of records has a header.
		sample := make([]byte, min(2*PageSize, l.SegmentSize-offset))
		if _, err := file.ReadAt(sample, int64(offset)); err == nil && slices.Max(sample) == 0 {
			return nil
		}
	}
	return l.ClearPadding(timeline, start)
}

// RepairPadding makes a complete segment equal to the one that its writer would have archived. A
// primary that was killed after its seal may not have written the padding.
func (l Log) RepairPadding(segment Segment) error {
	start := l.findPadding(segment)
	if start == 0 {
		return nil
	}
	file, err := os.Open(l.GetPath(segment))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := l.ClearPadding(segment.Timeline, start); err != nil {
		return err
	}
	return file.Sync()
}

// findPadding returns the start of the padding of segment, or 0 if it has none.
func (l Log) findPadding(segment Segment) domain.LSN {
	reader, end := l.NewReader(segment.Timeline), segment.Start+l.SegmentSize
	defer reader.Close()
	// A switch record that is the segment's only content may begin in the segment before.
	for _, start := range []domain.LSN{segment.Start, segment.Start - l.SegmentSize} {
		first, found := reader.FindFirstRecord(start)
		if !found {
			return 0
		}
		for record := range reader.ReadRecords(first, end) {
			if record.End == end && record.PaddingStart < end {
				return record.PaddingStart
			}
		}
	}
	return 0
}
