# L88: a detach after a takeover gave two primaries

- **Found by:** A model tester.
- **Symptom:** The returning site elected a primary on its old data, with the link up, and a repeated detach released that one too.
- **Cause:** A site learns of its takeover from the survivor's statuses, and a detached replica sent none. The detach took the first agent that named itself as the primary.
- **Fix:** A detached replica answers a status that predates its takeover, with the mark alone. The detach keeps the primary of the latest era.
- **Rejected:** Declining the detach until the rejoin. A migration whose target site is lost for good could then never be given up, and `finalize` before the detach has the same fault.
- **Test:** `TestNoOrderOfTakeoverRestoreDetachAdoptionAndFinalizationLosesAWrite`, `TestADetachKeepsThePrimaryOfTheLatestEra`.
- **Cost:** None. The survivor's agents must still run when the lost site returns.
