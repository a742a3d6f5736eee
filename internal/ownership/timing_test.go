package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/liveness"
)

func TestTheDurationsKeepTheirInequalities(t *testing.T) {
	const usableLease = LeaseDuration - leaseMargin
	// An election waits out the last grant.
	const electionDuration = LeaseDuration + markerTimeout
	for rule, durations := range map[string][2]time.Duration{
		"a lease ends before its grant":                         {usableLease, LeaseDuration},
		"a lease outlasts two lost heartbeats":                  {3*localHeartbeatInterval + steadyTickInterval, usableLease},
		"a renewal survives one late step":                      {localHeartbeatInterval + steadyTickInterval, maxGrantDelay},
		"the latest grant still leaves time for a renewal":      {maxGrantDelay + localHeartbeatInterval + steadyTickInterval, usableLease},
		"the watchdog starts before the lease ends":             {WatchdogTimeout, usableLease},
		"a failover of a silent host takes at most 4 s":         {SuspicionTimeout + electionDuration, 4*time.Second + 1},
		"a lapsed lease does not by itself start an election":   {LeaseDuration, handoffSuspicionTimeout},
		"a failover of a frozen server fits the stall limit":    {liveness.PingInterval + liveness.FrozenTimeout + electionDuration, StallLimit},
		"an agent that does not return fits the stall limit":    {RestartTimeout + electionDuration, StallLimit},
		"an agent drains before it exits":                       {leaveDrainTimeout, leaveTimeout},
		"an agent exits before its peers give up":               {leaveTimeout, RestartTimeout},
		"the shortest attempt of a handoff is possible":         {minArmTimeout, maxArmTimeout},
		"an attempt and the election after its refusal fit":     {maxArmTimeout + reopenAllowance + electionDuration, StallLimit},
		"a switchover closes transactions before idle sessions": {leaveDrainTimeout, CaptureTimeout},
		"the preferred successor has time for the seal":         {CaptureTimeout + sealAllowance, preferenceTimeout},
		"any successor has time after the preferred one":        {preferenceTimeout + localHeartbeatInterval, SwitchoverTimeout},
		"no standby suspects a primary during its switchover":   {SwitchoverTimeout, RestartTimeout},
		"a switchover and its election fit the stall limit":     {SwitchoverTimeout + electionDuration, StallLimit},
	} {
		require.Less(t, durations[0], durations[1], rule)
	}
}
