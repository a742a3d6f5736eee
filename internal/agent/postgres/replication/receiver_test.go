package replication

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

func TestRecordingANewTimelineDelaysItsWALButNotItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const query = "START_REPLICATION 0/3000000 TIMELINE 1\x00"
		isRecorded, forwarded := make(chan struct{}), make(chan error, 1)
		stream := &inboundStream{streams: &Streams{OnStart: func() { <-isRecorded }}, log: pgdata.Log{Directory: t.TempDir()}}
		stream.nextStart.Store(&domain.Position{Timeline: 1, LSN: 0x3000000})
		require.NoError(t, stream.inspectQuery(t.Context(), 'Q', []byte(query), len(query)))

		const copyBothResponse = 'W'
		go func() { forwarded <- stream.inspectReply(t.Context(), copyBothResponse, nil, 0) }()
		synctest.Wait()
		require.Empty(t, forwarded)
		close(isRecorded)
		require.NoError(t, <-forwarded)
	})
}
