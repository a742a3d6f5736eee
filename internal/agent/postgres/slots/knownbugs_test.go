package slots

import (
	"slices"
	"testing"

	"siteshift.example/siteshift/test/knownbug"
)

// No agent holds the reply to a client that bypasses it, and the standby's files are the same as without the drop.
func TestASlotThatIsDroppedWithoutTheAgentJustBeforeAFailover(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	c.primary.runSQL("SELECT pg_drop_replication_slot('decoder')")
	c.promoteStandby()
	knownbug.Expect(t, "W68", slices.Contains(c.standby.runSQL("SELECT slot_name FROM pg_replication_slots"), "decoder"), "the dropped slot exists again")
}
