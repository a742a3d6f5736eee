# MySQL: the state that the binary log lacks

**Problem.** Model testers lost or changed confirmed data in six ways without a fault (L76, L93 to L95, W80, W83). Each time the primary had state that its binary log does not have.
The first release refused a list of session variables, which was incomplete, could be bypassed, and closed sessions that only read.

## Decision

Supply the state, refuse only what cannot be supplied, and compare where neither is possible.

| Layer | Sees | Does |
|---|---|---|
| The gate (`rewrite.go`) | The text of a request, before it runs | Refuses `sql_log_bin = 0` and the numbering of a table without a key. Adds the counter to a numbering. |
| The capture (`annotation.go`) | Each schema change, while its session waits for the acknowledgement | Logs the session's variables in the same entry |
| The properties (`properties.go`) | Counters, events, global variables, plugins, components, resource groups | Logs changes. A promotion applies them. |
| The comparison (`comparison.go`) | The time of the last `SET sql_log_bin`, statement events, numberings | Blocks the seal, compares, and has the standbys copied |

Annotations and properties are the payload of markers, which the first release skips, so the log's format version is unchanged.

## Options that lost

| Option | Why |
|---|---|
| Make `sql_log_bin` read-only by a write to the server's memory | It would close L76 for direct clients too. But the agent may lack that permission, and a wrong offset damages a production server. |
| Revoke the privileges for it | They are those of `SET GLOBAL`. |
| Copy the standbys after each `SET sql_log_bin` | The procedures of `sys` and several tools set it and write nothing. |
| Keep a standby from winning until it has been compared | After a harmless statement, the loss of the primary's host would close the site with no way out. |
| Count InnoDB's commits against the GTIDs | Rollbacks and background work count too. |
| Hold `LOCK INSTANCE FOR BACKUP`, and admit each schema change | It needs polling, and blocks clones and the purge of binary logs. |
| Give the applier an `INSERT_ID` event | An in-place `ALTER` takes the table's counter. |
| Log the first number after the commit | A failover in between leaves a statement that no replica can repeat. |
| Raise the counters by logged statements before the seal | They lock tables of the running primary, and do nothing for a failover. |

## What the server showed

- `variables_info` has the time of any session's last `SET` of a variable, also inside a procedure. So the agent's own connections no longer set `sql_log_bin`.
- An account statement holds the privilege cache while it waits for its acknowledgement, and the tables of variables need that lock. The capture reads global values by `SELECT @@`, and
  reads a session's only for statements on tables. If both kinds commit at once, the capture abandons that read after 20 ms, and a comparison follows.
- The old counter is unreadable once the `ALTER` holds its lock. For a statement that has bypassed the gate, the capture therefore acknowledges first, and reads the lowest number.
  The barrier covers that. A direct client of an adopted server has none, so for the milliseconds of that read its commit is confirmed before it is saved. A marker proves a majority just before.
- A dropped `AUTO_INCREMENT` column resets the counter, and a redefined one passes it on.
- `WEEK()` takes `default_week_format` when it is parsed, which for a procedure is before its own `SET`. Such a statement is compared.
- A table whose counter has never been used shows NULL.

## Repairs under the statement's lock

A schema change keeps its table locked until the capture acknowledges it. So the capture can queue `LOCK TABLES` first, and have the table before any client, even a direct one (`repair.go`).
It then [rewrites numbered rows](bugs/L101-mysql-gaps-of-the-unlogged-state.md), [closes the table](bugs/L100-session-precision-in-generated-columns.md), or [drops it](bugs/H169-mysql-table-that-innodb-refuses.md). No reply waits, and no other table.

My first version found no lock: `metadata_locks` shows an upgraded lock with its first type, which is `SHARED_UPGRADABLE` for `ALTER TABLE` and `SHARED` for `CREATE TABLE`.

## Temporary tables

The invisible key, `sql_require_primary_key` and the disabled engines also applied to temporary tables (W75, D98), and the server has no setting for permanent ones only.
They are gone. The order of rows matters only for a numbering, which is rewritten or refused. The gate gives a permanent table's other engine an unknown name, which the server refuses or replaces as it did a disabled one.

## Cost

One session's single-row updates, on a tmpfs and four shared cores, three alternating runs: 1.9 to 2.1 ms each, and 2.2 to 2.5 ms while commits are checked for a rollback to a savepoint.
One read of the properties took 10 ms, once a second and at a seal. The gate's check of a plain `SELECT` took 72 ns.
