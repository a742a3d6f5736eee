package redis

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

func TestReplicaWithAnotherExecutableStartsOnlyWithAWaiverOrAfterTheFinalization(t *testing.T) {
	t.Parallel()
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
	require.Zero(t, restartServer(t, p.standby))
	_, defect := p.standby.GetDataState()
	require.ErrorContains(t, defect, "has version 99.0.0")
	require.ErrorIs(t, p.standby.Follow(t.Context(), localUpstream{primary: p.primary}), errOtherRelease)

	p.standby.Resource.WaivedFindings = []string{versionWaiver}
	require.EqualValues(t, ownership.FirstEpoch, restartServer(t, p.standby).Timeline)
	p.standby.Resource.WaivedFindings = nil
	p.standby.Management, err = engine.OpenManagementFile(p.standby.Resource.Kind, p.standby.Replica)
	require.NoError(t, err)
	require.NoError(t, p.standby.Management.Update(func(management *engine.Management) { management.IsFinalized = true }))
	require.EqualValues(t, ownership.FirstEpoch, restartServer(t, p.standby).Timeline)
}

func TestNewReplicaRunsOnlyWhileThePrimaryHasItsRelease(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), startDataPair(t, "")
	p.stopFollowing()
	require.NoError(t, p.primary.publishAmendedConfiguration(ctx, func(current *configuration) { current.Release = "99.0" }))
	standby := createEngine(t, false, inventory.Replica{Address: p.host + ":20004", DataDirectory: t.TempDir()})
	require.ErrorIs(t, standby.Follow(ctx, localUpstream{primary: p.primary}), errOtherRelease)
	require.Zero(t, standby.Process.GetPID())
	require.NoError(t, p.primary.publishConfiguration(ctx))
	followPrimary(t, standby, p.primary)
	p.saveValue("second")
}
