package redis

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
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

func TestKnownBugForeignDataOfTheFirstReleaseOutranksTheOwnData(t *testing.T) {
	own, other := startDataPair(t, "own"), startDataPair(t, "other")
	own.stopFollowing()
	other.stopFollowing()
	firstReleaseMarker := fmt.Sprintf(markerFormat, ownership.FirstEpoch+1, 1, 0, false, "")
	other.primary.Resource.Name = "own"
	require.NoError(t, other.primary.storeValues(t.Context(), markerLibrary, []string{firstReleaseMarker}))
	_, rank, err := other.primary.measureData(t.Context())
	require.NoError(t, err)
	knownbug.Expect(t, "L18", rank.Compare(restartServer(t, own.standby)) > 0, "another resource's data without an origin wins an election")
}
