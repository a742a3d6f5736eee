# C31: a test's `COPY TO PROGRAM` got a broken pipe

- **Found by:** CI, in `TestAnArchiveDirectoryThatLosesFilesNeedsARestoreCommand`.
- **Cause:** `COPY (SELECT)` writes one newline, and `mkdir` can exit before that.
- **Fix:** `cat` follows the command, as in the four other uses. The product has none.
- **Cost:** None.
