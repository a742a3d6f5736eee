package redis

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAReplicaWithANewerExecutableCanBeElected(t *testing.T) {
	p := startDataPair(t, "")
	p.stopFollowing()
	script := fmt.Appendf(nil, "#!/bin/sh\n[ \"$1\" != --version ] || exec echo Redis server v=99.0.0\nexec '%s' \"$@\"\n", p.standby.serverPath)
	p.standby.serverPath = filepath.Join(t.TempDir(), "redis-server")
	// A concurrent fork would inherit the open file, and its execution would fail with ETXTBSY.
	syscall.ForkLock.RLock()
	err := os.WriteFile(p.standby.serverPath, script, 0o755)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	require.ErrorContains(t, p.primary.CheckPeerVersions(t.Context(), "standby", p.standby.ReadVersions(t.Context())), "has version 99.0.0")
	knownbug.Expect(t, "L17", restartServer(t, p.standby).Timeline != 0, "a replica whose data the other site could not load has a rank in an election")
}
