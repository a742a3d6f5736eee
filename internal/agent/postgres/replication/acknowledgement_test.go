package replication

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestTheLoopForwardsOnlyAcknowledgementsOfIntactWAL(t *testing.T) {
	server := testserver.StartPostgres(t, "autovacuum=off")
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	var ends [4]domain.LSN
	for index := range ends {
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT (pg_logical_emit_message(true, '', 'x') - '0/0')::int8").Scan(&ends[index]))
	}
	_, err = connection.Exec(t.Context(), "CHECKPOINT")
	require.NoError(t, err)
	log, err := pgdata.OpenLog(filepath.Join(server.Directory, "data"))
	require.NoError(t, err)
	origin := ends[0] - ends[0]%log.SegmentSize
	segment, err := os.ReadFile(log.GetPath(pgdata.Segment{Timeline: 1, Start: origin}))
	require.NoError(t, err)

	// startStream has received the WAL up to ends[2], and has acknowledged it up to ends[1].
	startStream := func(segment []byte) *inboundStream {
		s, start := &inboundStream{streams: &Streams{}, log: log, memoryCheck: memoryCheck{received: log.NewReceivedWAL()}}, ends[0]-ends[0]%pgdata.PageSize
		s.timeline.Store(1)
		s.gaps.nextLSN = start
		s.streams.VerifiedLSN.Store(uint64(ends[0]))
		require.NoError(t, s.admitSteadyReply('d', encodeWAL(int(start), segment[start-origin:ends[2]-origin])[messageHeaderSize:]))
		require.ErrorIs(t, s.admitSteadyFeedback('d', encodeAcknowledgement(ends[1])), errNotSteady, "the files are checked first")
		require.NoError(t, s.inspectFeedback(encodeAcknowledgement(ends[1])))
		s.memoryCheck.fileCheckDueAt = time.Now().Add(time.Hour)
		return s
	}
	requirePosition := func(s *inboundStream, expected domain.LSN) {
		require.EqualValues(t, expected, s.streams.VerifiedLSN.Load())
		require.Equal(t, domain.Position{Timeline: 1, LSN: expected}, s.streams.GetFlushedPosition())
	}

	intact := startStream(segment)
	require.ErrorIs(t, intact.admitSteadyFeedback('d', encodeAcknowledgement(ends[3])), errNotSteady)
	require.NoError(t, intact.admitSteadyFeedback('d', encodeAcknowledgement(ends[2])))
	requirePosition(intact, ends[2])

	damagedSegment := slices.Clone(segment)
	clear(damagedSegment[ends[2]-origin-16 : ends[2]-origin])
	damaged, ended := startStream(damagedSegment), startStream(segment)
	require.NoError(t, ended.inspectReply(t.Context(), 'c', nil, 0))
	for _, s := range []*inboundStream{damaged, ended} {
		require.ErrorIs(t, s.admitSteadyFeedback('d', encodeAcknowledgement(ends[2])), errNotSteady)
		requirePosition(s, ends[1])
	}
}

func encodeAcknowledgement(lsn domain.LSN) []byte {
	return encodeFeedback(uint64(lsn), uint64(lsn))[messageHeaderSize:]
}
