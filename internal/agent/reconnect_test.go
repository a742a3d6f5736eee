package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEmptyReplicaRetriesPromptlyAtFirstAndRarelyLater(t *testing.T) {
	countAttempts := func(duration time.Duration) (count int) {
		for waited := time.Duration(0); waited < duration; count++ {
			waited += extendCopyRetryDelay(maxReconnectDelay, waited)
		}
		return count
	}
	require.Equal(t, 20, countAttempts(20*maxReconnectDelay))
	require.InDelta(t, 780, countAttempts(time.Hour), 20)
}
