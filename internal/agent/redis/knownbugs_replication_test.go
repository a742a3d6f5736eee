package redis

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAConfigurationChangeClosesACopy(t *testing.T) {
	e := startFromFile(t, testserver.StartRedis(t).Host, "")
	require.NoError(t, e.publishConfiguration(t.Context()))
	copyContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NotNil(t, e.Downstreams.Register(false, true, cancel))
	require.NoError(t, e.client.ConfigSet(t.Context(), "timeout", "300").Err())
	require.NoError(t, e.publishConfiguration(t.Context()))
	knownbug.Expect(t, "H94", copyContext.Err() != nil, "a configuration change closes the connection of a full copy")
}
