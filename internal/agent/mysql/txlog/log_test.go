package txlog

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func createLog(t *testing.T) (*Log, string) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, State{SystemID: 7, LSN: 1}))
	return openLog(t, directory), directory
}

func openLog(t *testing.T, directory string) *Log {
	log, err := Open(directory)
	require.NoError(t, err)
	t.Cleanup(log.Close)
	log.SegmentSize = 100
	return log
}

// appendEntries returns the state after each entry, of which every third begins an epoch.
func appendEntries(t *testing.T, log *Log, count int) (states []State) {
	for index := range count {
		if index%3 == 0 {
			require.NoError(t, log.AppendEpoch(log.GetState().GetLastEpoch().Number+1, "server"))
		} else {
			require.NoError(t, log.Append(KindEvent, false, bytes.Repeat([]byte{1}, index)))
			require.NoError(t, log.Append(KindEvent, true, nil))
		}
		require.NoError(t, log.Publish())
		states = append(states, log.GetState())
	}
	return states
}

func TestOpenEndsATornLogAfterItsLastWholeEntry(t *testing.T) {
	log, directory := createLog(t)
	log.SegmentSize = DefaultSegmentSize
	states, last := append([]State{log.GetState()}, appendEntries(t, log, 4)...), log.getLastSegment()
	log.Close()
	content, err := os.ReadFile(last.path)
	require.NoError(t, err)
	for size := len(content); size >= int(last.headerSize); size -= 7 {
		for last.getOffset(states[len(states)-1].LSN) > int64(size) {
			states = states[:len(states)-1]
		}
		// After a power loss, a file can end in other bytes than were written.
		require.NoError(t, os.WriteFile(last.path, append(content[:size:size], bytes.Repeat([]byte{0xA5}, 20)...), 0o600))
		reopened := openLog(t, directory)
		require.Equal(t, states[len(states)-1], reopened.GetState())
		reopened.Close()
	}
}

func TestACopyHasTheSameStateWithOtherSegments(t *testing.T) {
	source, _ := createLog(t)
	states := appendEntries(t, source, 20)
	destination, directory := createLog(t)
	destination.SegmentSize = 250
	reader, err := source.NewReader(1)
	require.NoError(t, err)
	defer reader.Close()
	for reader.LSN < source.GetState().LSN {
		record, err := reader.ReadRecord()
		require.NoError(t, err)
		require.NoError(t, destination.AppendCopy(record))
	}
	require.NoError(t, destination.Publish())
	destination.Close()
	destination = openLog(t, directory)
	require.Equal(t, source.GetState(), destination.GetState())
	for _, state := range states {
		checksum, err := destination.ReadChecksum(state.LSN)
		require.NoError(t, err)
		require.Equal(t, state.Checksum, checksum)
	}
}

func TestAPartialEntryIsNeitherReadableNorKept(t *testing.T) {
	log, directory := createLog(t)
	expected := appendEntries(t, log, 2)[1]
	require.NoError(t, log.Append(KindEvent, false, make([]byte, 2*maxBufferedSize)))
	require.Equal(t, expected, log.GetState())
	require.Greater(t, log.GetProgress().Written, expected.LSN)
	require.NoError(t, log.DiscardPartial())
	expected = appendEntries(t, log, 1)[0]
	flushedLSN, err := log.AwaitFlushed(t.Context(), expected.LSN)
	require.NoError(t, err)
	require.Equal(t, expected.LSN, flushedLSN)
	log.Close()
	require.Equal(t, expected, openLog(t, directory).GetState())
}

func TestOpenPrefixRemovesLaterEpochsAndPurgeKeepsTheRest(t *testing.T) {
	log, directory := createLog(t)
	states := appendEntries(t, log, 20)
	require.NoError(t, log.PurgeBefore(states[6].LSN))
	_, err := log.NewReader(1)
	require.ErrorIs(t, err, ErrPurged)
	log.Close()
	_, err = OpenPrefix(directory, 1)
	require.ErrorIs(t, err, ErrPurged)
	log, err = OpenPrefix(directory, states[6].LSN)
	require.NoError(t, err)
	defer log.Close()
	require.Equal(t, states[6], log.GetState())
}

func TestFindForkIsTheEndOfTheSharedEpoch(t *testing.T) {
	first, second, third := Epoch{Number: 1, Start: 1}, Epoch{Number: 2, Start: 50}, Epoch{Number: 3, Start: 40}
	for expected, logs := range map[domain.LSN][2]State{
		30: {{LSN: 30, Epochs: []Epoch{first}}, {LSN: 90, Epochs: []Epoch{first, second}}},
		50: {{LSN: 70, Epochs: []Epoch{first}}, {LSN: 90, Epochs: []Epoch{first, second}}},
		40: {{LSN: 70, Epochs: []Epoch{first, second}}, {LSN: 90, Epochs: []Epoch{first, third}}},
		60: {{LSN: 60, Epochs: []Epoch{first, second}}, {LSN: 90, Epochs: []Epoch{first, second}}},
	} {
		require.Equal(t, expected, logs[0].FindFork(logs[1]))
		require.Equal(t, expected, logs[1].FindFork(logs[0]))
	}
}
