package labtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// ListServerVariables returns the environment with which a siteshift outside the checkout finds the
// PostgreSQL and the Redis that this test finds.
func ListServerVariables(t testing.TB) []string {
	t.Helper()
	postgresDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	redisPath, err := toolchain.FindRedis()
	require.NoError(t, err)
	return []string{toolchain.PostgresVariable + "=" + postgresDirectory, toolchain.RedisVariable + "=" + redisPath}
}
