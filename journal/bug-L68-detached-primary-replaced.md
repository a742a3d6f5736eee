# L68: `inventory apply` replaces a detached primary's host

- **Found by:** A model tester.
- **Symptom:** After a `detach` and more writes, `inventory apply` replaced the primary's host, and `adopt` elected a stale standby. Both exited with 0, and
  205 and 85 confirmed rows were missing in two runs. The former primary kept running.
- **Cause (by reading):** `checkReplacements` skips a detached resource. The new replica counts as managed, by `auto_adopt` or as a former member, which leads to L67.
- **Fix:** Open, and not yet attempted.
- **Test:** That of L67 shows the accepted plan, not the replacement.
