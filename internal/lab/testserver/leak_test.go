package testserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARunningServerCountsAsALeak(t *testing.T) {
	server := StartRedis(t)
	require.ErrorContains(t, waitUntilUnused(server.Directory, 0), fmt.Sprint("process ", server.PID))
}
