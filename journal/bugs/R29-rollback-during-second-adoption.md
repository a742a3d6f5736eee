# R29: A rollback exited with 0 while the only primary was at the target site

- **Found by:** A model tester.
- **Symptom:** A moved database was detached and adopted again. A rollback during that adoption, or after `detach` had undone it, reported that north owned it. Nothing was lost.
- **Cause:** T8's fix took new or detached records as proof of a server at the source site. An adoption resets both records, and its undo stores no primary.
- **Fix:** The agents report the primary of an adopting or detached resource. If it is at the target site, the rollback waits for the adoption, or exits with 5 after its undo.
  A report from any one of the six agents is enough. With none, the resource counts as never adopted, so that absent agents block no rollback. Those of d60c6e8 send none.
- **Test:** `TestRollbackFindsThePrimaryOfAnUnfinishedAdoption`.
- **Cost:** One optional field in a replica's status. A rollback with an unadopted resource ends after one poll of its agents, which takes at most 0.7 s. Routing does not wait for it.
