# S17: An approval covered more than was approved

- **Found by:** A model tester.
- **Symptom:** One without `--to`, given at weight 0, authorized the cutover after its approver was revoked.
- **Cause:** It covered only the command's arguments, and a used one stayed in the state, where a reused command ID could revive it.
- **Fix:** It also covers the batch's members and the final weight. It ends with its approver's revocation, and is removed when its operation ends.
- **Test:** `TestApprovalWithoutAWeightCoversOnlyTheStepThatWasNext`, `TestApprovalEndsWithTheRevocationOfItsApprover` and `TestUsedApprovalEndsWithItsOperation`.
- **Cost:** Approvals from before the upgrade keep the old scope for their 24 hours.
