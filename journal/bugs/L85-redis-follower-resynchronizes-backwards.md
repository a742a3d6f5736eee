# L85: a current Redis follower took a copy from a peer that lagged

- **Found by:** A model tester.
- **Symptom:** With `wait_for_both_sites`, a takeover reported no loss, and 180 of 300 confirmed writes were gone.
- **Cause:** A follower's new primary is chosen without regard to its position. Redis answers a replica that is ahead with a full synchronization.
- **Fix:** `Follow` refuses an upstream with a lower offset in the same stream. A restart forgets the offset, so it also refuses a standby with a lower marker, until that has caught up with the owner.
- **Options that lost:** Choosing the most advanced replica does not cover one that is unreachable at that moment. Comparing markers alone would block forever a replica whose writes the owner has discarded.
- **Other engines, by reading:** An intact PostgreSQL or MySQL standby that is ahead waits for its upstream. Only a damaged one is copied from it.
- **Tests:** `TestStandbyKeepsItsDataUntilItsUpstreamHasCaughtUp`, `TestStandbyDiscardsAHigherRankThatTheOwnerLacks`.
- **Cost:** Such a standby is unhealthy meanwhile, and then usually needs no copy. An upstream of 8fd8432b reports no marker, so only the offsets are compared with it.
