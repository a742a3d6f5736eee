# H20: a replica with a torn file never rejoined

- **Found by:** A model tester.
- **Symptom:** Zero bytes at the end of the append-only file caused a restart loop.
- **Cause:** Every start loaded the same file.
- **Fix:** A zero tail is removed. Other damage makes the replica count as empty, and its files are moved aside once a primary
  answers.
- **Test:** `TestZeroTailOfTheAppendOnlyFileIsRemoved`, `TestDamagedFilesCountAsEmptyAndAreMovedForACopy`.
- **Cost:** The operator deletes the moved files.
