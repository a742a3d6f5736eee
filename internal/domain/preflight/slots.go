package preflight

import (
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/domain"
)

// slotPrefix precedes the slot's name in the name of its finding.
const slotPrefix = "replication_slot:"

const slotCopyRemedy = "repeat the command once the slot is replicated, and see the log of the primary's agent if it is not; or waive this finding"

// CheckSlotCopies returns the logical slots of usage that a promotion of the replica on agent would lose, and the dropped ones that it would revive.
func CheckSlotCopies(usage Usage, replica Profile, agent string) []domain.Finding {
	var findings findingList
	for _, slot := range usage.Slots {
		hasCopy := slices.Contains(replica.SlotCopies, slot.Name) && MayBeSameIncarnation(slot.Incarnation, replica.SlotIncarnations[slot.Name])
		if slot.IsLogical && (slot.IsNew || !hasCopy) {
			findings.addFinding(slotPrefix+slot.Name, true, slotCopyRemedy, "%s has no copy of the logical replication slot %s", agent, slot.Name)
		}
	}
	for _, name := range ListDroppedSlotCopies(usage, replica) {
		findings.addFinding(slotPrefix+name, true, slotCopyRemedy, "%s still has a copy of the dropped replication slot %s", agent, name)
	}
	return findings
}

// MayBeSameIncarnation compares the incarnations of a slot and a copy. Release cc449ca reports none.
func MayBeSameIncarnation(first, second string) bool {
	return first == second || first == "" || second == ""
}

// ListDroppedSlotCopies returns the copies on replica whose originals are not in usage.
func ListDroppedSlotCopies(usage Usage, replica Profile) []string {
	return slices.DeleteFunc(slices.Clone(replica.SlotCopies), func(name string) bool {
		return strings.HasPrefix(name, "siteshift_") || slices.ContainsFunc(usage.Slots, func(slot Slot) bool { return slot.Name == name })
	})
}

// CheckDroppedSlots takes the logical slots that were dropped after the preflight, whose copies may still exist.
func CheckDroppedSlots(names []string) []domain.Finding {
	var findings findingList
	for _, name := range names {
		findings.addFinding(slotPrefix+name, true, "repeat the command", "the logical replication slot %s was dropped during the handoff", name)
	}
	return findings
}

// IsBlockedOnlyBySlotCopies reports whether there is a blocking finding, and each is from CheckSlotCopies.
func IsBlockedOnlyBySlotCopies(findings []domain.Finding) bool {
	isOtherBlocker := func(finding domain.Finding) bool { return finding.Blocking && finding.Remedy != slotCopyRemedy }
	return JoinBlocking(findings) != nil && !slices.ContainsFunc(findings, isOtherBlocker)
}
