# Leads on adoption and preflight that were no bug

A model checked each by reading, unless its row names a lab. The other leads have their own entries.

| Lead | Outcome |
|---|---|
| The agent's connections keep `lock_timeout` and `transaction_timeout` | `adminSettings` overrides the first, and `inspectSlot` the second. The inspection and a rewind's tunnel keep the second, and run only short queries. |
| The preflight ignores settings on the command line | `readConfiguration` includes them. |
| Adopting a stopped server with `wal_level=minimal` loops | `adopt` declines it. |
| The `.rebuilding` flag can be separated from its volume | An unfinished copy has its own marker inside the directory. The management file lies beside the flag, so a replica that loses both is no longer adopted, except under `auto_adopt`. |
| A `cert` user needs a `trust` rule for the data host | It does, and `docs/reference/clients.md` says so. |
| The archive's backlog grows across handoffs | After each of 16 handoffs in a lab, with an `archive_command` that rejects duplicates, no file awaited the archiver 2 s later. |
| `evacuate` is declined while a third agent is down | It is meant to be. That replica could return and be elected unchecked, and the site would have no majority once the evacuated host stops. |
| pgBackRest fails just after a cutover | It needs a checkpoint after any promotion; see `docs/operations/backups.md`. |

## One failure of a test

On PostgreSQL 18, `TestServersThatWereStartedByHand/restored` once saw no autovacuum in 90 s. The test sent its `ALTER SYSTEM` to `localhost`, on a port that was the same
in every run. With two runs of that version at once, one failed with the same message and the other passed. `.ci/run` never overlaps two runs, but two checkouts on one host do.
Each run now reserves its own ports, and checks that `localhost` leads to its own server.
