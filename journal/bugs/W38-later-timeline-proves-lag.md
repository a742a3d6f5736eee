# W38: a later timeline proved any lag

- **Found by:** A model tester.
- **Symptom:** After a restore and a second adoption, old replicas served the discarded data at the read-only address.
- **Cause:** The proof compared positions, in which a later timeline covers every earlier one.
- **Fix:** Only a sample of the standby's own timeline counts.
- **Test:** `TestALaterTimelineProvesNoLag`.
- **Cost:** After a promotion, a proof can take one more sample.

`adopt` also declines a replica on a later timeline (`TestACloneThatHasRunAsAPrimaryIsNotAdoptedAsAStandby`).
