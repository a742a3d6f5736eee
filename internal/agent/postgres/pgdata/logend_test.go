package pgdata

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

// generatedLog is WAL of no-op records in memory. content begins at the segment boundary origin.
type generatedLog struct {
	Log
	timeline domain.Timeline
	origin   domain.LSN
	content  []byte
	records  []Record
}

func (g *generatedLog) getEnd() domain.LSN { return g.origin + domain.LSN(len(g.content)) }

func (g *generatedLog) appendPageHeader(flags uint16, continuationLength int) {
	header := make([]byte, firstPageHeaderSize)
	if g.getEnd()%g.SegmentSize == 0 {
		flags |= pageFlagLongHeader
	}
	binary.NativeEndian.PutUint16(header, g.pageMagic)
	binary.NativeEndian.PutUint16(header[2:], flags)
	binary.NativeEndian.PutUint32(header[4:], uint32(g.timeline))
	binary.NativeEndian.PutUint64(header[8:], uint64(g.getEnd()))
	binary.NativeEndian.PutUint32(header[16:], uint32(continuationLength))
	binary.NativeEndian.PutUint32(header[32:], uint32(g.SegmentSize))
	binary.NativeEndian.PutUint32(header[36:], PageSize)
	g.content = append(g.content, header[:g.getPageHeaderSize(g.getEnd())]...)
}

// appendRecord adds a record of size bytes, at least 32. A page that it begins gets pageFlags.
func (g *generatedLog) appendRecord(size int, pageFlags uint16) {
	const infoNoOperation, longDataHeaderID, longDataHeaderSize = 0x20, 0xFE, 5
	if g.getEnd()%PageSize == 0 {
		g.appendPageHeader(pageFlags, 0)
	}
	record, encoded := Record{start: g.getEnd()}, bytes.Repeat([]byte{'x'}, size)
	if len(g.records) > 0 {
		record.previous = g.records[len(g.records)-1].start
	}
	clear(encoded[:recordHeaderSize])
	binary.NativeEndian.PutUint32(encoded, uint32(size))
	binary.NativeEndian.PutUint64(encoded[8:], uint64(record.previous))
	encoded[16], encoded[recordHeaderSize] = infoNoOperation, longDataHeaderID
	binary.NativeEndian.PutUint32(encoded[recordHeaderSize+1:], uint32(size-recordHeaderSize-longDataHeaderSize))
	checksum := crc32.Update(crc32.Checksum(encoded[recordHeaderSize:], castagnoliTable), castagnoliTable, encoded[:recordChecksumOffset])
	binary.NativeEndian.PutUint32(encoded[recordChecksumOffset:], checksum)
	for len(encoded) > 0 {
		if g.getEnd()%PageSize == 0 {
			g.appendPageHeader(pageFlagContinuation, len(encoded))
		}
		length := min(len(encoded), int(PageSize-g.getEnd()%PageSize))
		g.content, encoded = append(g.content, encoded[:length]...), encoded[length:]
	}
	record.End = alignLSN(g.getEnd(), RecordAlignment)
	g.content, g.records = append(g.content, make([]byte, record.End-g.getEnd())...), append(g.records, record)
}

// abandonLastRecord does what a crash recovery does if the last record lacks its last page.
func (g *generatedLog) abandonLastRecord() {
	if page := (g.getEnd() - 1) / PageSize * PageSize; page > g.records[len(g.records)-1].start {
		g.content, g.records = g.content[:page-g.origin], g.records[:len(g.records)-1]
		g.appendRecord(42, pageFlagOverwrite)
	}
}

// generateLog returns over three segments. Logs of one seed have their records at the same offsets.
func generateLog(log Log, origin domain.LSN, seed uint64) *generatedLog {
	random, generated := rand.New(rand.NewPCG(seed, 0)), &generatedLog{Log: log, timeline: 1, origin: origin}
	generated.appendRecord(100, 0)
	for len(generated.content) < 3*int(log.SegmentSize) {
		generated.appendRecord(32+random.IntN(1<<random.IntN(22)), 0)
		if random.IntN(8) == 0 {
			generated.abandonLastRecord()
		}
	}
	generated.appendRecord(100, 0)
	return generated
}

// writeFiles stores the log up to end in files that held background. Its first record is the checkpoint.
func (g *generatedLog) writeFiles(t *testing.T, end domain.LSN, background []byte) {
	content := make([]byte, alignLSN(domain.LSN(len(g.content)), g.SegmentSize))
	copy(content, background)
	copy(content, g.content[:end-g.origin])
	segment := Segment{g.timeline, g.origin}
	for chunk := range slices.Chunk(content, int(g.SegmentSize)) {
		writeFuzzFile(t, chunk, g.GetPath(segment))
		segment.Start += g.SegmentSize
	}
	control := encodeControlFields(t, controlFields{CheckpointLSN: g.records[0].start, RedoLSN: g.records[0].start})
	writeFuzzFile(t, appendChecksum(control), filepath.Dir(g.Directory), ControlFilePath)
}

func createLog(t *testing.T) Log {
	return Log{Directory: filepath.Join(t.TempDir(), "pg_wal"), SegmentSize: minSegmentSize, pageMagic: versionFormats["15"].pageMagic}
}

func TestTheLogEndsWherePgWaldumpEndsInRecycledFilesAndTornRecords(t *testing.T) {
	t.Parallel()
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	waldump, log := filepath.Join(binDirectory, "pg_waldump"), createLog(t)
	version, err := exec.Command(waldump, "--version").Output()
	require.NoError(t, err)
	log.pageMagic = versionFormats[string(regexp.MustCompile(`\d+`).Find(version))].pageMagic
	recordPattern := regexp.MustCompile(`lsn: ([0-9A-F]+/[0-9A-F]+), prev`)
	for seed := range uint64(10) {
		recycled, current := generateLog(log, log.SegmentSize, seed), generateLog(log, 20*log.SegmentSize, seed)
		random := rand.New(rand.NewPCG(seed, 1))
		var ends []domain.LSN
		for _, record := range current.records[1:] {
			if boundary := alignLSN(record.previous, log.SegmentSize); boundary < record.End {
				ends = append(ends, boundary, record.End, record.start+domain.LSN(random.Uint64N(uint64(record.End-record.start))))
			}
		}
		for _, written := range append(ends, current.getEnd()) {
			current.writeFiles(t, written, recycled.content)
			// pg_waldump reports the end of a log as an error.
			output, _ := exec.Command(waldump, "--path", log.Directory, "--start", current.records[0].start.String()).CombinedOutput()
			matches := recordPattern.FindAllSubmatch(output, -1)
			require.NotEmpty(t, matches, "%s", output)
			expected := domain.Position{Timeline: 1, LSN: current.records[len(matches)-1].End}
			end, err := log.FindEnd()
			require.NoError(t, err)
			require.Equal(t, expected, end, "seed %d, written up to %s", seed, written)
			require.NoError(t, log.CheckReplayable(t.Context(), 0, end))
		}
	}
}

func TestADamagedSectorIsFoundUnlessTheReplayHasPassedIt(t *testing.T) {
	log := createLog(t)
	generated := generateLog(log, log.SegmentSize, 1)
	damaged := generated.records[1]
	clear(generated.content[damaged.start-generated.origin:][:recordHeaderSize])
	generated.writeFiles(t, generated.getEnd(), nil)
	end, err := log.FindEnd()
	require.NoError(t, err)
	require.Equal(t, generated.getEnd(), end.LSN)
	require.ErrorIs(t, log.CheckReplayable(t.Context(), 0, end), ErrDamaged)
	require.NoError(t, log.CheckReplayable(t.Context(), damaged.End, end))
	_, err = log.CheckReceived(nil, generated.records[0].start, end)
	require.ErrorIs(t, err, ErrDamaged)
	for flushed := alignLSN(damaged.End, PageSize); flushed < end.LSN; flushed += 50 * PageSize {
		_, err = log.CheckReceived(nil, damaged.End, domain.Position{Timeline: 1, LSN: flushed})
		require.NoError(t, err, flushed)
	}
}

func TestALogMayEndBeforeItsFlushPositionOnlyWithinARecord(t *testing.T) {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	for _, size := range []int{100, PageSize - 144, 3 * PageSize, 2*minSegmentSize + 8, 100} {
		generated.appendRecord(size, 0)
	}
	checkFlushed := func(written, flushed domain.LSN) error {
		generated.writeFiles(t, written, nil)
		end, err := log.FindEnd()
		require.NoError(t, err)
		return log.CheckFlushed(domain.Position{Timeline: 1, LSN: flushed}, end)
	}
	for _, record := range generated.records[1:] {
		lastPage := max(record.start, (record.End-1)/PageSize*PageSize)
		require.NoError(t, checkFlushed(lastPage, lastPage))
		require.NoError(t, checkFlushed(record.End, record.End))
		require.ErrorIs(t, checkFlushed(record.start, record.End), ErrDamaged)
		require.ErrorIs(t, checkFlushed(record.End-16, record.End), ErrDamaged)
	}
}

func TestAnUnreadableSegmentIsNotTheEndOfTheLog(t *testing.T) {
	log := createLog(t)
	generated := generateLog(log, log.SegmentSize, 1)
	generated.writeFiles(t, generated.getEnd(), nil)
	path := log.GetPath(Segment{1, generated.getEnd() / log.SegmentSize * log.SegmentSize})
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	_, err := log.FindEnd()
	require.ErrorIs(t, err, syscall.EISDIR)
}

func TestATimelineIsFoundIfItsFirstSegmentBeginsWithAnAbandonedRecord(t *testing.T) {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	generated.appendRecord(100, 0)
	generated.appendRecord(minSegmentSize+3*PageSize, 0)
	generated.abandonLastRecord()
	generated.writeFiles(t, generated.getEnd(), nil)
	writeFuzzFile(t, []byte("1\t"+generated.getEnd().String()+"\n"), GetHistoryPath(log.Directory, 2))
	generated.timeline = 2
	generated.appendRecord(100, 0)
	generated.writeFiles(t, generated.getEnd(), nil)
	require.NoError(t, os.Remove(log.GetPath(Segment{2, generated.origin})))
	end, err := log.FindEnd()
	require.NoError(t, err)
	require.Equal(t, domain.Position{Timeline: 2, LSN: generated.getEnd()}, end)
	require.NoError(t, log.CheckReplayable(t.Context(), 0, end))
}

func TestNoDamagedRecordHidesTheRecordsAfterIt(t *testing.T) {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	for _, size := range []int{100, minSegmentSize, 100, 100, 100} {
		generated.appendRecord(size, 0)
	}
	for index, damaged := range generated.records[1:] {
		checksumByte := &generated.content[damaged.start-generated.origin+recordChecksumOffset]
		*checksumByte++
		generated.writeFiles(t, generated.getEnd(), nil)
		*checksumByte--
		end, err := log.FindEnd()
		require.NoError(t, err)
		isFound := log.CheckReplayable(t.Context(), 0, end) != nil || log.HasRecordsAfterGap(end)
		require.Equal(t, damaged.End < generated.getEnd(), isFound, "record %d", index+1)
	}
}

func TestADamagedLengthIsNotTakenForAPartlyFlushedRecord(t *testing.T) {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	// The third and the fourth record end at page boundaries.
	for _, size := range []int{104, 104, PageSize - 248, PageSize - pageHeaderSize, 104} {
		generated.appendRecord(size, 0)
	}
	for _, indexes := range []struct{ damaged, lastFlushed int }{{1, 1}, {1, 2}, {2, 3}, {4, 4}} {
		length := generated.content[generated.records[indexes.damaged].start-generated.origin:]
		flipBit := func() { binary.NativeEndian.PutUint32(length, binary.NativeEndian.Uint32(length)^1<<20) }
		flushed := domain.Position{Timeline: 1, LSN: generated.records[indexes.lastFlushed].End}
		flipBit()
		generated.writeFiles(t, flushed.LSN, nil)
		flipBit()
		end, err := log.FindEnd()
		require.NoError(t, err)
		require.ErrorIs(t, log.CheckFlushed(flushed, end), ErrDamaged, indexes)
	}
}

func TestRecordsThatArriveAfterTheEndWasFoundAreNoGap(t *testing.T) {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	for range 3 {
		generated.appendRecord(100, 0)
	}
	generated.writeFiles(t, generated.records[0].End, nil)
	end, err := log.FindEnd()
	require.NoError(t, err)
	generated.writeFiles(t, generated.getEnd(), nil)
	require.False(t, log.HasRecordsAfterGap(end))
}

func TestADamagedRecordBeforeTheCheckpointDoesNotEndTheLog(t *testing.T) {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	for range 4 {
		generated.appendRecord(100, 0)
	}
	clear(generated.content[generated.records[1].start-generated.origin:][:recordHeaderSize])
	generated.records = generated.records[2:]
	generated.writeFiles(t, generated.getEnd(), nil)
	end, err := log.FindEnd()
	require.NoError(t, err)
	require.Equal(t, generated.getEnd(), end.LSN)
}

func TestThePreparedSegmentOfAnUnreachedTimelineDoesNotEndTheLog(t *testing.T) {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	for range 400 {
		generated.appendRecord(100, 0)
	}
	generated.writeFiles(t, generated.getEnd(), nil)
	requested := Segment{Timeline: 2, Start: generated.origin}
	require.Greater(t, log.PrepareSegment(requested, domain.Position{Timeline: 1, LSN: generated.getEnd()}), requested.Start)
	end, err := log.FindEnd()
	require.NoError(t, err)
	require.Equal(t, domain.Position{Timeline: 1, LSN: generated.getEnd()}, end)
}
