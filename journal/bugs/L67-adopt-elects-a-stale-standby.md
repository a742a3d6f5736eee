# L67: `adopt` elects a stale standby if one agent has missed the `detach`

- **Found by:** A model tester.
- **Symptom:** A Redis was detached while a standby's agent was down, took more writes, and was stopped. `adopt` was accepted, and elected a standby from before
  the `detach`: 266 and 244 confirmed writes were missing in two runs. `status` then advised emptying the only current copy.
- **Cause:** `buildPlan` took one managed replica as proof that the resource is managed, and skipped the check for a running primary.
- **Fix:** Each inspection reads the site's record. A detached replica or record puts the detach in effect, until a site owns the resource again or an adoption has attached to its primary.
  Meanwhile `adopt` is declined if a replica is still adopted, and otherwise needs a running primary as a first adoption does. The replicas of an interrupted adoption
  have a higher `min_epoch`, so it can be repeated. Two related cases are fixed too. Another copy of a Redis with data, started by hand, was accepted while the detached primary was stopped.
  And `detach` exited with 0 if an agent of the other site replied with an error, since it took every error there for a dead site.
- **Test:** `TestServersThatWereStartedByHand/missed`, `TestADetachedResourceIsNotAdoptedWithoutItsPrimary`, `TestAnotherRedisDoesNotReplaceTheStoppedDetachedPrimary`,
  `TestAnInterruptedSecondAdoptionCanBeRepeated` and `TestDetachIsIncompleteIfAnAgentOfTheOtherSiteRefuses`.
- **Cost:** Five optional fields in replies, and a store read in each inspection, so a first `adopt` is declined while either store is down. With agents of an earlier release, an interrupted
  second adoption may need their upgrade before it is repeated.
