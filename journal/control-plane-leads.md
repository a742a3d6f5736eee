# Leads in the control plane

Model reviewers found these by reading.

| Lead | Outcome |
|---|---|
| `reconstructRecord` drops `SealedPosition` | Confirmed in a unit test. A former primary whose log goes on after the seal could then start before its rewind. It is kept now (`TestRecoveredFollowerKeepsItsSealedPosition`). |
| `reconstructRecord` drops `Detached` | No harm, by reading. It needs a node on every agent of the site, and a detached replica runs none. So no server there has been changed, and a repeated `detach` marks the record again. |
| A batch is `reversible` without a capacity report | Confirmed when every proxy of the source site is down, which is a reason now (`TestBatchIsNotReversibleWithoutAProxyAtTheSourceSite`). |
| A batch is `reversible` without findings | By reading, only until a new primary's first preflight ends. Not changed. |
| `Submit` runs a command again whose ID was evicted | By reading, a client resubmits only until its first answer, so 64 other commands would have to end meanwhile. Not changed. |
| A reused command ID revives an approval | Fixed with S17. |
| A forced move drops automatic rollbacks | Fixed with R6. |
| A restore after `finalize` and a full `detach` | H64. |
| A rollback does not cancel an `after_100` hook | H54. |
| `migrate pause` does not stop a running repeat of a rollback | Intended: a pause stops no running rollback. |
| An undone advance drops a scheduled repeat | Intended: the operator's last command was to move forward. The batch stays `split` until the next command. |
