# D68: The first `migrate` after an abort does not wait for seeding (open)

- **Found by:** A model tester.
- **Symptom:** If its first batch is still being copied, it exits with 3.
- **Cause:** The mode stays `aborted` until the next advance, and `waitForSeeding` returns at once in that mode.
- **Fix:** Waiting in that mode was rejected on paper: a second abort would change nothing in the status, and so would not end the wait.
- **Test:** `TestKnownBugFirstMigrationAfterAnAbortDoesNotWaitForSeeding`.
