# Leads on adoption and preflight that were no bug

A model checked each by reading. The other leads have their own entries.

| Lead | Outcome |
|---|---|
| The agent's connections keep `lock_timeout` and `transaction_timeout` | `adminSettings` overrides the first, and `inspectSlot` the second. The inspection and a rewind's tunnel keep the second, and run only short queries. |
| The preflight ignores settings on the command line | `readConfiguration` includes them. |
| Adopting a stopped server with `wal_level=minimal` loops | `adopt` declines it. |
| The `.rebuilding` flag can be separated from its volume | An unfinished copy has its own marker inside the directory. The management file lies beside the flag, so a replica that loses both is no longer adopted, except under `auto_adopt`. |
| A `cert` user needs a `trust` rule for the data host | It does, and `docs/reference/clients.md` says so. |
| pgBackRest fails just after a cutover | It needs a checkpoint after any promotion; see `docs/operations/backups.md`. |

## One failure with an unproven cause

On PostgreSQL 18, `TestServersThatWereStartedByHand/restored` once saw no autovacuum in 90 s. The server's log was not kept, and three other runs on that version passed.
The test sent its `ALTER SYSTEM` to `localhost`, whose ports concurrent labs share, so it may have changed another lab's server. It now uses the server's own
socket, and a failure shows `autovacuum_naptime` and the table's counters.
