# D31: readers moved to a former primary of the other site

- **Found by:** A model tester.
- **Symptom:** After an `evacuate` and some local lag, 8 of 8 readers at ridge stayed at north's former primary, and their cancels did nothing.
- **Cause and fix:** Those of [C1](C1-reader-completes-no-step.md).
- **Test:** `TestAReturnedReaderDoesNotMoveToAFormerPrimaryOfTheOtherSite`.
