# L68: `inventory apply` replaces a detached primary's host

- **Found by:** A model tester.
- **Symptom:** After a `detach` and more writes, `inventory apply` replaced the primary's host, and `adopt` elected a stale standby. Both exited with 0, and
  205 and 85 confirmed rows were missing in two runs. The former primary kept running.
- **Cause:** `checkReplacements` skipped a detached resource. The new replica counted as managed, by `auto_adopt` or as a former member, which led to L67.
- **Fix:** The replacement is declined while the detached primary's agent runs. A dead host stays replaceable, since `adopt` needs every agent. The fix of L67 then declines `adopt`
  until the operator has promoted a server. A repeated `detach` releases the remaining replicas without the replaced agent.
  A model tester then found that `adopt` and `detach` still declined each other if that agent had kept its name and lost its disk. That now counts as a replacement.
  So does a primary that has joined again, which shows in being managed beside a detached standby. Asking its engine whether it is empty did not recognize a Redis.
  `auto_adopt` is unchanged: a detached record admits no election.
- **Test:** `TestNoStandbyIsElectedAfterTheDetachedPrimaryIsReplaced`, and those of L67.
- **Cost:** None beyond that of L67.
