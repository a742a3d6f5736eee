# H133: a standby that fails at a statement could not vote

- **Found by:** A model tester. [L94](L94-mysql-session-variables-of-a-schema-change.md) removed the known causes of such a failure.
- **Symptom:** With one failing standby and a dead primary, the site stayed closed, although the other standby had every write.
- **Cause:** It promised as an empty disk, although its log was intact.
- **Fix:** It promises the end of that log as `DiscardedPosition`, and stays caught up. It cannot win, but makes a majority with a replica that has as much. Earlier releases read that promise in the same way.
- **Test:** `TestAStandbyThatCannotRepeatAStatementPromisesAsAnEmptyOneAndIsCopied`, `TestAReplicaWithADefectStaysCaughtUpOnlyIfItsLogIsIntact`, `TestAStandbyThatCannotReplayItsLogVotesForOneThatHasThatLog`.
- **Cost:** A primary that returns with a shorter log than such a standby's, as after a power loss, no longer wins until that standby's directory is emptied. It could have had an old disk.
- **Left:** If the failing standby has the longer log, the election waits for the primary. The other one would have to fetch that log, as a PostgreSQL can, which needs a new call between agents; that was not tried.
  If both standbys fail, only the primary has the statement's result, and no election can help.
