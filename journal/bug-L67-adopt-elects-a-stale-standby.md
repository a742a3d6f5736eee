# L67: `adopt` elects a stale standby if one agent has missed the `detach`

- **Found by:** A model tester.
- **Symptom:** A Redis was detached while a standby's agent was down, took more writes, and was stopped. `adopt` was accepted, and elected a standby from before
  the `detach`: 266 and 244 confirmed writes were missing in two runs. `status` then advised emptying the only current copy.
- **Cause (by reading):** `buildPlan` takes one managed replica as proof that the resource is managed, and skips the check for a running primary.
- **Fix:** Open, and not yet attempted. The plan should require a running primary if the owner's record is detached.
- **Test:** `TestKnownBugOneManagedReplicaLetsADetachedResourceBeAdoptedWithoutItsPrimary` shows the accepted plan, not the election.
