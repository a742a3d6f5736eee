# C13, C15: two tests were weakened without a review

- **Found by:** A model, by reading the history.
- **C13:** 35f6ca9b widened `TestASessionThatIsBusyMostOfTheTimeStillHasAQueue` from 10% to a factor of 2. Today's meter meets the 10%, and the simulation is deterministic, so that bound is back.
- **C15:** 64ca24ab dropped the exit code of the takeover's dry run in `test/conformance`, and repeated the command until it was declined. Every attempt must again exit with 3 and say that the site is not lost.
  Only the report's times are awaited, as originally.
- **Cost:** None.
