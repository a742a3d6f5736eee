package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

// The fuzzed log is the second segment of timeline 1, in segments of two pages.
const fuzzSegmentSize = 2 * pageSize

func writeFuzzFile(t *testing.T, content []byte, elements ...string) {
	path := filepath.Join(elements...)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// buildShutdownSegment returns the start of a segment whose only record is a shutdown checkpoint.
func buildShutdownSegment() []byte {
	segment := make([]byte, firstPageHeaderSize+recordHeaderSize)
	binary.NativeEndian.PutUint32(segment[4:], 1)
	binary.NativeEndian.PutUint64(segment[8:], fuzzSegmentSize)
	record := segment[firstPageHeaderSize:]
	binary.NativeEndian.PutUint32(record, recordHeaderSize)
	binary.NativeEndian.PutUint32(record[recordChecksumOffset:], crc32.Checksum(record[:recordChecksumOffset], castagnoliTable))
	return segment
}

func FuzzDamagedDataDirectoryYieldsNoPositionOutsideItsLog(f *testing.F) {
	control, err := binary.Append(nil, binary.NativeEndian, controlFile{State: controlStateShutDown, CheckpointLSN: fuzzSegmentSize + firstPageHeaderSize, Timeline: 1})
	require.NoError(f, err)
	secondPage := binary.NativeEndian.AppendUint64([]byte{0, 0, pageFlagOverwrite, 0, 1, 0, 0, 0}, fuzzSegmentSize+pageSize)
	f.Add(control, buildShutdownSegment(), secondPage, []byte("# comment\n1\t0/4000\tno recovery target specified\n"))
	f.Fuzz(func(t *testing.T, control, firstPage, secondPage, historyFile []byte) {
		directory, segment := t.TempDir(), make([]byte, fuzzSegmentSize)
		walDirectory := filepath.Join(directory, "pg_wal")
		copy(segment[:pageSize], firstPage)
		copy(segment[pageSize:], secondPage)
		writeFuzzFile(t, control, directory, "global", "pg_control")
		writeFuzzFile(t, segment, walDirectory, "000000010000000000000001")
		writeFuzzFile(t, historyFile, walDirectory, "00000002.history")
		requireInLog := func(position domain.Position) {
			require.True(t, position.Timeline == 1 && position.LSN > fuzzSegmentSize && position.LSN <= 2*fuzzSegmentSize, position)
		}
		if end, err := findLogEnd(walDirectory); err == nil {
			requireInLog(end)
		}
		if final, found, _ := findShutdownPosition(directory); found {
			requireInLog(final)
		}
		if timeline, ancestors, err := readNewestHistory(walDirectory); err == nil {
			require.Equal(t, len(ancestors) > 0, timeline == 2)
			require.Equal(t, ancestors.getStart(), ancestors.findFork(slices.Clone(ancestors)).LSN)
		}
	})
}

func FuzzTunnelForwardsAPrefixOfItsInput(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x08\x00\x03\x00\x00Q\x00\x00\x00\x06a\x00d\x00\x00\x00\x05r"), true)
	f.Fuzz(func(t *testing.T, input []byte, fromClient bool) {
		var output bytes.Buffer
		err := forwardMessages(fromClient, func(_ context.Context, _ byte, prefix []byte, bodySize int) error {
			require.Len(t, prefix, min(bodySize, maxInspectedSize))
			return nil
		})(t.Context(), &output, bytes.NewReader(input))
		require.Error(t, err)
		require.True(t, bytes.HasPrefix(input, output.Bytes()))
	})
}
