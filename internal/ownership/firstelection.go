package ownership

import (
	"fmt"
	"slices"
	"strings"
)

// FirstEpoch is the epoch in which a new resource first opens.
const FirstEpoch = firstEpoch

// opensEmpty reports whether promises are those of a new Redis that holds data. It has confirmed nothing
// yet, so this is the only election that an empty replica may win.
func (n *Node) opensEmpty(promises []Status) bool {
	return n.config.StartsEmpty && n.record.Epoch == max(firstEpoch, n.record.ReadoptionEpoch) && n.record.LastPrimary == "" &&
		len(promises) == n.getReplicaCount() && !slices.ContainsFunc(promises, func(status Status) bool { return !status.Promise.Empty })
}

// MarkerHistory holds the digests of a Redis's last markers, oldest first and separated by spaces. It is empty unless
// release d60c6e8 has written the last one, which then does not show whose data it is.
type MarkerHistory string

// checkMarkerHistory returns a blocker unless the data of winner is known to be this resource's: it names that origin, it
// continues the data of another of voters, or it is the seed of a new resource.
func (n *Node) checkMarkerHistory(winner Status, voters []Status) (blocker string) {
	digests := strings.Fields(string(winner.Promise.MarkerHistory))
	isContinued := func(other Status) bool {
		otherDigests := strings.Fields(string(other.Promise.MarkerHistory))
		return other.Agent != winner.Agent && len(otherDigests) > 0 && slices.Contains(digests, otherDigests[len(otherDigests)-1])
	}
	if len(digests) == 0 || slices.ContainsFunc(voters, isContinued) || len(voters) == 1 && n.record.LastPrimary == "" {
		return ""
	}
	return fmt.Sprintf("the files of %s name no resource, and continue those of no other replica; if they are another Redis's, empty "+
		"its data directory, and otherwise add redis_origin to waived_findings; then restart its agent", winner.Agent)
}

// isReset reports whether r is the result of resetRecord. The record of a store that has lost its disks has used no epoch.
func (r Record) isReset() bool { return !r.Initialized && !r.Unverified && r.HighestUsedEpoch != 0 }
