package pgdata

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheLogEndIsFoundWhileACheckpointRemovesTheSegmentOfTheLastRecord(t *testing.T) {
	database := startTestDatabase(t)
	for range 40 {
		database.executeSQL("SELECT pg_logical_emit_message(true, 'test', 'x')")
		flushed := database.readFlushLSN()
		database.executeSQL("SELECT pg_switch_wal()")
		var isDone atomic.Bool
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for !isDone.Load() {
					end, err := database.log.FindEnd()
					assert.NoError(t, err)
					assert.GreaterOrEqual(t, end.LSN, flushed)
				}
			})
		}
		database.executeSQL("CHECKPOINT")
		isDone.Store(true)
		readers.Wait()
	}
}
