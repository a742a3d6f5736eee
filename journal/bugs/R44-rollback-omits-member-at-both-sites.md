# R44: a rollback omitted a member that had since got `runs_at_both_sites`

- **Found by:** A model tester.
- **Symptom:** The rollback exited with 0, and the target site kept serving the service.
- **Cause:** `inventory apply` checked only that the resources of a begun batch stay in it.
- **Fix:** It also refuses `runs_at_both_sites` for a service that the weight of a begun batch steers, unless the batch is finalized.
- **Test:** `TestAServiceOfABegunBatchCannotStartToRunAtBothSites`.
- **Cost:** Such a change needs a rollback or a finalization first.
