package mysql

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPrimaryIsCopiedWhileACommitWaitsForTheOnlyStandby(t *testing.T) {
	first, second := startPair(t)
	result := startUnsavedInsert(first, second)
	second.Reset()
	require.NoError(t, os.RemoveAll(second.Replica.DataDirectory))
	second.follow(first)
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-first.getContext().Done():
		require.Fail(t, "the insert still waits", second.getLastError())
	}
	require.False(t, second.IsEmpty(), "the reply has waited for the standby")
	require.Equal(t, "1,2", first.requireEqualValue(second, listItems))
}
