# L108: the copy of an earlier slot kept a promotion from fetching the current one

- **Found by:** A model tester, by reading.
- **Symptom:** A standby misses the drop of a slot and the creation of another of that name, and then wins an election. It asked for no offer, and dropped its outdated copy after the promotion, so the slot was lost.
- **Cause:** [L98](L98-promoted-replica-lacks-slot.md)'s recovery compared only names. For the same reason, a peer's outdated offer ended the search.
- **Fix:** It compares incarnations, and an offer replaces an outdated copy.
- **Test:** `TestAPromotionReplacesTheCopyOfAnEarlierSlotOfThatName`. It has not been shown in a lab.
- **Cost:** That promotion restarts its server.

**A related lead, by reading:** when a slot gains `two_phase`, every standby drops its copy in the same round, and gets a new one at its restart. A failover in those seconds is L98's open part.
Keeping the old copy would not help a subscriber: it would send a prepared transaction a second time, under the same name.
