package mysql

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADonorIsReadAheadOnlyDuringAnExclusiveLockAndABlockedCopyEnds(t *testing.T) {
	const maxSize = 8 * streamBufferSize
	for _, size := range []int{maxSize / 2, 2 * maxSize} {
		synctest.Test(t, func(t *testing.T) {
			content := bytes.Repeat([]byte("0123456789abcde"), size/15)
			source, result := bytes.NewReader(content), make(chan error, 1)
			received, destination := io.Pipe()
			var isLocked atomic.Bool
			queue := readAheadQueue{maxSize: maxSize}
			go func() {
				result <- queue.copyAhead(t.Context(), destination, source, isLocked.Load, func() { _ = destination.Close() })
			}()
			getQueuedSize := func() (size int) { queue.update(func() { size = queue.size }); return size }
			time.Sleep(time.Minute)
			require.Equal(t, streamBufferSize, getQueuedSize())

			isLocked.Store(true)
			time.Sleep(time.Second)
			require.Equal(t, min(len(content), maxSize), getQueuedSize())
			if len(content) > maxSize {
				require.ErrorIs(t, <-result, errCopyBlocksTable)
				return
			}
			actual, err := io.ReadAll(received)
			require.NoError(t, err)
			require.Equal(t, content, actual)
			require.NoError(t, <-result)
		})
	}
}
