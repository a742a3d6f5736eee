package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreIsUnreachableOnlyAfterTheSilenceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var store storeClient
		for range 2 {
			store.recordContact()
			time.Sleep(storeSilenceTimeout)
			require.False(t, store.isUnreachable())
			time.Sleep(time.Second)
			require.True(t, store.isUnreachable())
		}
	})
}
