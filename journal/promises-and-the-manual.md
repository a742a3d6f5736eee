# The manual against the list of promises

A model listed the promises of the brief and of the manual at 8fd8432b. Its list ended with those that had been weakened, ten contradictions, and changed defaults without an upgrade step.

## Contradictions

| Pages | Resolution |
|---|---|
| Only two options lift the 5 s, but an external resource can stall longer, and the known issues list longer waits | The guarantees name the external resource's case, and link the known issues as promises that do not hold yet |
| Two figures for the stall at full size; T30's figures; the size in the example file | Rewritten with the later runs. Each run states its own workload. |
| A majority of agents, or all three after restarts | The README and the guarantees say that the two must have caught up (H132) |
| Any batch at any step, or declined rollbacks | The README names the finalization, and links the conditions of `reversible` |
| No hook delays a rollback, but an external resource's hooks perform it | The promise is about a batch's hooks |
| MySQL is as PostgreSQL | The list of supported systems has all five differences |
| `verify` uses one snapshot | Its help no longer says so |
| A dry run runs no hook | It runs an external resource's `check`, and no hook of a batch |

## Changed defaults

The changelog of the third version now has steps for `08007`, `WATCH` and blocking commands, the prepared connections, and moves off slow hosts.

## Promises that the manual had stopped stating

Restored after reading their code or test: exactly-once writes and current reads, the release over a one-way cut, the old primary's return without a rewind, the replacement of a cut-off follower's primary,
`VALID UNTIL`, the last valid `pg_hba.conf`, slow readers, requests at a hung agent, and the dashboard's origin check. The rest of that group are details, and were not restored.

## Weakened promises

These hold again, and their caveats are gone: batches move at 60,000 requests/s, a lapsed lease starts no failover, and a request that sets `sql_log_bin = 0` is refused.
The others are limits of the design, such as the release window and a takeover, or still open. Each of the latter has its row in the known issues, and the promise itself is not weakened for it.
