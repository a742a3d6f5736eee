# D82: restarting the agents left the primary's settings unchanged

- **Found by:** A model tester.
- **Cause:** `settings` are on the command line, and a restarted agent resumes its primary. `inventory apply` named only the restart.
- **Fix:** It also names `evacuate`. A switchover at the restart was rejected, since a restart must move no primary.
- **Test:** `TestAChangedSettingNamesTheStepThatAppliesItToThePrimary`.
