# R22: `status` showed a batch as reversible although an old agent could not take its unlogged tables

- **Found by:** A model tester.
- **Symptom:** The owner's agents were upgraded, the other site's ran d60c6e8, and an unlogged table had rows. `status` said reversible, and the rollback exited with 5 and `404 Not Found`. Nothing was lost.
- **Cause:** `refreshFindings` counted the table as transferable, whatever the target's release was.
- **Fix:** With such a table, it checks that the target has the procedure, and otherwise reports a blocking finding. A flag in the profile would also have blocked 6bbfd8f, which takes the pages.
  An unanswered probe first counted as support. It now fails the check as an unanswered profile does, so no handoff proceeds on it. In both cases `status` lacks that replica's findings until the next check.
- **Test:** `TestOnlyAnAnswerShowsThatTheTargetReceivesUnloggedPages` and `TestAnUnloggedTableMakesABatchIrreversibleTowardReleasedAgents`.
- **Cost:** One more call in each check of a database with unlogged rows.
