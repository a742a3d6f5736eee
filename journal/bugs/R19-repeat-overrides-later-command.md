# R19: The automatic repeat of a rollback overrode a later command

- **Found by:** A model tester.
- **Symptom:** It returned a resource after `resource handoff` had confirmed it at the target site, and after `migrate pause` and `migrate abort`.
- **Cause:** T16's fix ended the repeats only at a real handoff, and an abort replaces the pause.
- **Fix:** Both commands cancel the scheduled repeat.
- **Test:** `TestOperatorStopsTheRepeatsOfARollback`.
- **Cost:** None.
