package postgres

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestADeposedPrimaryLosesItsVoteIfItsLastSavedRecordIsDamaged(t *testing.T) {
	t.Parallel()
	for _, isResumed := range []bool{false, true} {
		e := newTestEngine(t, testserver.StartPostgres(t))
		instancetest.OpenSession(t, e.Instance)("CREATE TABLE public.saved ()")
		e.Process.SetOwned(true)
		e.KillServer()
		end, err := e.FindLogEnd()
		require.NoError(t, err)
		if isResumed {
			e.AssumeEpoch(1)
		} else {
			e.primaryEpoch, e.primaryTimeline = 1, 1
			e.Downstreams.Admit(true, false)
			standby := e.Downstreams.Register(false, false, func() {})
			standby.SetTimeline(1)
			standby.Acknowledge(end.LSN)
			e.Downstreams.Reset()
		}
		require.NoError(t, e.withLog(func(log pgdata.Log) error {
			damagedLSN := end.LSN - 2*pgdata.RecordAlignment
			offset := damagedLSN % log.SegmentSize
			segment, err := os.OpenFile(log.GetPath(pgdata.Segment{Timeline: 1, Start: damagedLSN - offset}), os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = segment.WriteAt([]byte("damaged"), int64(offset))
			return errors.Join(err, segment.Close())
		}))
		_, err = e.Freeze(t.Context())
		require.ErrorIs(t, err, engine.ErrDiskChanged, "isResumed is %t", isResumed)
	}
}
