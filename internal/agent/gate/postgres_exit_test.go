package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The next run of an agent takes the locks again before replication resumes.
func TestARedirectedSessionFreesItsLocksAlthoughItsExitWaitsForAStandby(t *testing.T) {
	t.Parallel()
	f := startTwoServerFixture(t, startTwoServers(t))
	f.connect("CREATE TEMPORARY TABLE items (id int)", "SELECT pg_advisory_lock(1)")
	observer := f.connectDirectly("CREATE TABLE log (id int)", "ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()")
	// The checkpointer applies that setting, and handles a reload before a later request.
	require.Eventually(t, func() bool { return f.queryText(observer, "SHOW synchronous_standby_names") == "absent" }, testTimeout, time.Millisecond)
	require.NoError(t, f.execute(observer, "CHECKPOINT"))
	f.handOff()
	require.Eventually(t, func() bool { return f.isLockFree(observer, "1") }, testTimeout, time.Millisecond)
}
