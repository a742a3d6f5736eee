# H100: a replica that was moved with `tar` counts as started by hand

- **Found by:** A model tester, in the fix of L60 and L62.
- **Symptom:** Two servers had run since before their adoption. Their directories were moved with `tar` while the site was down, and the third replica was behind.
  The site did not reopen (2 of 2). With `cp -a` it did.
- **Cause:** `hasUnrecordedStart` compares the mtime of `postmaster.opts` in nanoseconds, and `tar` truncates it to seconds.
- **Fix:** While the start guard of L62 is intact, no timestamp is compared. That also covers `cp -r`. Without a guard, the recorded mtime truncated to seconds is accepted too.
- **Test:** `TestAReplicaThatIsMovedWithoutItsTimestampsStaysComplete`, `TestATruncatedModificationTimeDoesNotCountAsAManualStart`.
- **Cost:** None beyond that of L62.
