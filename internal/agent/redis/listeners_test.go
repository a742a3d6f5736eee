package redis

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASavedPrivateAddressIsReplacedByTheOriginalOnes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "redis.conf")
	require.NoError(t, os.WriteFile(path, []byte("port 6379\nbind 127.255.3.4\nsave 60 1\n"), 0o640))
	require.NoError(t, restoreBindLine(path, "* -::*"))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "port 6379\nbind * -::*\nsave 60 1\n", string(content))
	require.NoError(t, restoreBindLine("", ""), "a server without a file")
}
