package pgdata

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func generateShortRecords(t *testing.T, random *rand.Rand) *generatedLog {
	log := createLog(t)
	generated := &generatedLog{Log: log, timeline: 1, origin: log.SegmentSize}
	for len(generated.content) < 2*int(log.SegmentSize) {
		generated.appendRecord(32+random.IntN(1<<random.IntN(15)), 0)
	}
	return generated
}

func (g *generatedLog) getContent(start, end domain.LSN) []byte {
	return g.content[start-g.origin : end-g.origin]
}

func TestReceivedWALConfirmsOnlyWholeIntactRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generated := generateShortRecords(t, random)
	received, start := generated.NewReceivedWAL(), generated.origin
	for _, record := range generated.records {
		damaged := generated.NewReceivedWAL()
		damaged.Append(received.start, received.content)
		content := slices.Clone(generated.getContent(start, record.End))
		content[record.start-start+4] ^= 1 // The checksum covers the transaction ID.
		damaged.Append(start, content)
		require.False(t, damaged.IsValid(start, record.End))

		middle := start + domain.LSN(random.Uint64N(uint64(record.End-start)))
		received.Append(start, generated.getContent(start, middle))
		require.False(t, received.IsValid(start, middle))
		require.False(t, received.IsValid(start, record.End))
		received.Append(middle, generated.getContent(middle, record.End))
		require.False(t, received.IsValid(start, record.End-RecordAlignment))
		require.True(t, received.IsValid(start, record.End))
		require.Less(t, len(received.content), PageSize)
		start = record.End
	}
}

func TestReceivedWALRestartsAtTheNextPageAfterAGapOrAtItsLimit(t *testing.T) {
	generated := generateShortRecords(t, rand.New(rand.NewPCG(3, 4)))
	received, start, confirmedCount := generated.NewReceivedWAL(), generated.origin, 0
	for index, record := range generated.records {
		isOmitted := index%100 == 50
		if !isOmitted {
			received.Append(start, generated.getContent(start, record.End))
		}
		require.LessOrEqual(t, len(received.content), maxReceivedSize)
		// The second half is never checked, and so exceeds the limit.
		if index < len(generated.records)/2 && received.IsValid(start, record.End) {
			require.False(t, isOmitted)
			confirmedCount++
		}
		start = record.End
	}
	require.Greater(t, confirmedCount, len(generated.records)/4)
}
