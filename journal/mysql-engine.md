# The MySQL engine

**Problem.** One database that cannot move keeps the old site open, and many estates have a MySQL. A prototype with stock semi-synchronous replication had lost
or wrongly confirmed writes in five ways: a timeout of the wait, a commit that only the other site had, rows that crash recovery exposed, an errant GTID, and a discarded relay log.

## Replication

| Option | Result |
|---|---|
| Relay the servers' own replication, and count transactions (the plan in `engine-boundary.md`) | Not built. A promise would rest on the relay log, which only a running server can describe. The agent would have to find and flush that file, a follower could pass on only what it has applied, and the status would show transactions as bytes. |
| Group Replication | Its default failover took 21.8 s in the prototype, and it has elections of its own. |
| The agents keep a log, and are the only replica and the only source of their servers | Chosen. It costs one more write and `fdatasync` of the binary log's bytes on each replica. |

`internal/agent/mysql/doc.go` has the argument. What follows from one byte-identical log:

- An LSN is a byte offset, and a running CRC-32C ends each record, so log matching reads 4 bytes. Epoch markers exist only there: the database gets no table and no transaction.
- A promotion neither stops nor reconfigures the server's replication: the agent just sends nothing. A seal changes nothing in the server, so `super_read_only` cannot block it.
  A former primary becomes a standby without a restart.
- **There is a rewind after all.** With `AFTER_SYNC`, an unacknowledged transaction is only prepared. The agent cuts it from the binary log of a crashed server, and recovery rolls it back.
- The agent makes up a rotation wherever the writers' logical clock restarts, so the applier stays parallel.
- Each run has a new `server_id`, or it would skip its own rolled-back transactions, and a new UUID, or it would reuse their GTIDs. `auto.cnf` is removed after the start,
  so finding one shows a run without the agent, even with `gtid_mode=OFF`.
- A standby's server gets only flushed records. Feeding it during the flush would save one local round trip, but after a power loss it could have more than its log.

## The barrier

| Option | Result |
|---|---|
| Trust the semi-synchronous wait | An administrator, a timeout or a shutdown ends it, and the commit is then confirmed. |
| Wait until the binary log's size, read after the reply, is saved | Needs no trust, and is the fallback. Every statement then waits for the other sessions' running commits, which are not even visible. |
| Query the plugin's status for each batch of replies | Not built: a round trip for each. |
| Read the plugin's variables from the server's memory | Chosen: `fstat`, and `process_vm_readv` only if a commit is running. |

The library exports none of its variables. The plugin interface's declarations point to them, and to the count of times that the wait was switched off, which also shows
a change that has been undone. The first version found no setting, because the server prefixes their names in place.

## Findings of a tester

A model found these by reading, before any run: replication filters drop rows but keep the GTID; a stock `mysqldump` sets `sql_log_bin=0`; a standby logs a `TRUNCATE` of a
`MEMORY` table; a clone lacks MyISAM rows. Filters and such tables are now refused at the start, the other engines are disabled, and the gate ends a session whose tracker reports `sql_log_bin`.
Its runs lost no acknowledged write (odd DDL, tables without keys, a 20 MB row, compression, tagged GTIDs, XA across a failover). They found that `SET PERSIST time_zone` silently
ended with a handoff, now the finding `mysql_setting`, and an error that advised repeating a completed statement. Two more changed data:

- `ADD id int AUTO_INCREMENT PRIMARY KEY` numbered the rows of a table without a key differently at the two sites, after two overlapping inserts. New tables now get an invisible key, and data
  with a table that has none is not adopted.
- After `RESET BINARY LOGS AND GTIDS`, the former primary was given its whole log again. Each log now begins with a GTID of its own, whose loss forces a copy.

## Sessions

The server speaks first, so the proxy sends the greeting, and the gate learns the password by `caching_sha2_password`'s full path. The proxy has a self-signed certificate
unless `client_tls` is set, as a stock server has. The gate connects by TCP to a private loopback address. The Unix socket lost, since every client would be `localhost`, and so `root@localhost`.

The gate always negotiates session tracking, and strips it for clients without it. Nothing else shows a pending `SET TRANSACTION`, which Go's driver sends as a request of its own.
An error packet has no status, so a session is not idle after one until a hidden ping has answered.

## Adoption, restart and detach

One mechanism serves all three: attach to a process, and request its binary log from the last saved position, skipping the GTIDs that the log has. A dump acknowledges its own start,
so starting at the end of the log would have confirmed commits that no standby had. That position is written to a file before each acknowledgement, without a flush, and is valid
until the host restarts. It also lets the next run roll back the unsaved commits of a primary whose agent has crashed, which needed a copy before.

| Question | Tried or considered | Chosen |
|---|---|---|
| Where does an adopted log begin? | `SHOW BINARY LOG STATUS` is not atomic under load: its offset can cover a commit that its GTIDs lack. | Rotate, read the GTIDs afterwards, and start at the new file. |
| Which settings does a copy need? | `variables_info` showed no source for `character_set_server`, `transaction_isolation` and `default-time-zone` from an option file, and `DYNAMIC` after a mere `SET SESSION`. | Compare each global value with `mysqld --verbose --help`. |
| Which connections are the gate's? | By address, as for PostgreSQL: the server shows a host name unless `skip_name_resolve` is set. | A connection attribute. |
| Existing standbys | They have no transaction log, and only their GTID set could vouch for their rows. | Declined. They go on replicating directly while the copies are made. |
| Stopped data | No file shows its settings, which would silently become the defaults. | Declined, except under `auto_adopt`. |
| Is the memory check valid on an adopted server? | Any replica that reaches its listeners can acknowledge a commit. | No: its replies wait for the binary log's end. |

The first detach held its clients for 11 s. I blamed the replica's connection to the agent; the cause was the dump thread, which notices a closed connection only at its next event, and
for which a shutdown waits 10 s. With that thread killed, a nearly empty server stops in 1 to 2 s and starts in 0.8 s, and no write failed.

## Verify

Each standby stops its applier but goes on acknowledging. The primary then stops its capture for a few milliseconds, until the server has committed the whole log, and takes a snapshot.
Each standby applies up to those GTIDs, and takes its own. Stopping the feed instead would have stopped the acknowledgements. Each agent hashes its own rows, so only digests cross the link, and reading
them paces the scan. A scan ends when a statement waits for its metadata lock, since every later one would wait too. A table is scanned up to three times, because an instant `ALTER` after the
snapshot changes what it returns.

## A second tester's findings

A model that had not written the engine ran these before the release.

| Found | Repair |
|---|---|
| One `ALTER` under `default_week_format`, or a `CREATE` without `innodb_strict_mode`, stopped all five appliers for good. After a crash of the primary, elections looped between the two stuck standbys. | After three failures at one LSN, a standby promises as an empty one and is copied. Both fail at once, so each acknowledges until its turn. Standbys run without the strict mode. |
| After `SET GLOBAL innodb_flush_log_at_trx_commit = 0` and a crash, a replica had the GTIDs of 50 confirmed rows, but not the rows. | The capture queries the settings before each batch, sets them back and flushes. Polling would have left a window. Cutting the whole binary log after a crash, and trusting InnoDB's GTIDs, would replay a `DROP TABLE IF EXISTS` out of order. |
| `SET binlog_format = STATEMENT` gave six different `UUID()` values. | Tracked like `sql_log_bin`. |
| `UUID_SHORT()` overflowed a signed `BIGINT` on half of the primaries. | The low byte of `server_id` is the replica's number. A constant would repeat values on servers that start in the same second. |
| On an adopted primary, which still has the other engines, a new MyISAM table stopped the standbys. **Their copies lacked its rows, and a failover lost them.** | A standby's agent clears `NO_ENGINE_SUBSTITUTION` in such a statement, so the table is InnoDB there. No server with such a table gives a copy, and a private one that has one is copied. |
| At the follower site, a standby copied its stuck upstream, which then waited for that copy to catch up. | A replica asks before it discards its data, and a standby offers no copy until it is past the statement. My first probe used the connection for files, which sends nothing across the link before its admission. All six replicas are now healthy after 37 s, of which the follower site spends 22 s passing its stream among stuck replicas. |
| The proxy's error for a login had the sequence number of a command's reply. | It continues the request's. |
| A connection of the agent between `CREATE USER` and `GRANT` kept no privileges, so every dry run failed. | An inspection closes the idle connections. |
| A schema change under `div_precision_increment` or `innodb_ft_enable_stopword` gives other results on a standby. | The gate ends a session that changes one of the four such variables that we know. Refusing only the schema change would need its text. |

I had expected `DROP PRIMARY KEY` to leave a table without a key. The invisible-key mode refuses that. The real ways were an adopted table with only a unique key, and an administrator
who switches that mode off. `sql_require_primary_key` closes both, the gate ends a session that disables it, and a finding names any table that is left.

## Measurements

`bench/mysql/run 16 200` and `bench/mysql/run 16 2500`: MySQL 8.4.2, 16 sessions, 40,000 rows, a 9 ms link, and every flush real. All 40 processes and sysbench shared 3 cores, and one disk with other
heavy work, so the figures are noisy. "Direct" is the primary's private address, with the same replication. [Later measurements](mysql-speed.md) have a stock server and a profile.

| Measure | Runs | Target |
|---|---|---|
| `oltp_read_write`, proxy over direct (165 to 276 transactions/s) | 75%, 102%, 49%, 85%, 66%, 85% | 85%: missed, the median is 80% |
| The hold at 200 inserts/s | 58 to 83 ms in six handoffs | |
| The worst latency at 200 inserts/s, with a handoff and its return | 256, 190 and 261 ms; without them 70, 41 and 53 ms | 250 ms at 2,500/s: missed |
| 2,500 inserts/s offered | 390 to 520/s completed, so the stall at that rate is unmeasured | |

No session reconnected. The gain of the memory check was not measured by itself. The suspects were, in order: the logins and restores after the hold; a commit's three flushes in a row
(redo log, binary log, the agents' logs), of which tailing the file would overlap the last two; `fdatasync` on a growing segment; and the standbys' own two flushes for each group.

Two bugs showed only on a busy host or in the benchmark. The probe of the disk put a file into an empty replica, which then refused its copy. And `mysql_setting` reported the log's own first GTID,
which the conformance suite missed because it restarts the primary before its handoff.

## The release

The inventory refused the kind until the conformance suite and the history checker had passed, and a model that had not written the engine had tried to lose a write.
After the repairs above, that tester lost none in the issue's traps, in adoptions with kills, or in a detach during a failover. It used PyMySQL, and neither power loss nor disk faults.

`go test ./test/fault -mysql -rate 100` ran on four shared cores, and CI does not run it. The runs were spread over the repairs, and the last 39 followed all but that of the account.

| Scenarios | Runs | Violations |
|---|---|---|
| Aimed: the 11 short ones twice, and a sample of the long set | 77 | One, for a PostgreSQL of the same batch. It was a bug of the checker. Another run had none, but timed out: after a kill of all the target's control nodes, the moved batch kept its blocker on the routing. |
| Random | 15 | None |
| Failovers, partitions, a rolling restart, old and lost disks | 21 | None. Writes resumed 0.1 to 0.25 s after the kill of a server, and 0.9 to 1.1 s after that of its agent or host. |
| Overlapping | 1 | None |

The scenarios that send PostgreSQL's own statements do not apply, and the engine's tests have their counterparts. The history has no epochs for MySQL, so the two rules on epochs do not apply either.

## What is left

1. **L76.** A procedure, a multi-statement request or disabled tracking hides a refused variable from the gate. So does a direct session of an adopted server. Only privileges can prevent `sql_log_bin = 0`,
   and no finding names the accounts that have them. The tester would rather allow `div_precision_increment` and `default_week_format`, which reports use.
2. **Named locks** block a handoff and do not move: the server does not show how often one was taken, and the driver has no `driver.Preparer` to reserve them. Each capture and login is therefore inside the stall.
   No `Refuser`, so no request is shed. `COM_CHANGE_USER`, binary log clients, compression, client certificates, `sha256_password` and expired passwords are refused.
3. **Adoption** takes only the primary. A semi-synchronous replica that connects to it later acknowledges the commits of direct clients. A detach leaves no standby replicating, and its restart is unmeasured on large data.
4. **Accounts** must admit the agent's address too. A more specific account for the client's address is not considered.
5. **Copies** are not resumable, and one runs at a time from each server. The largest had 74 MB. A replica that fails at each start is not copied. Nothing checks pages or indexes, and a hung redo log is not detected.
   A damaged record in the primary's last segment blocks copies until the next one.
6. **Untested:** Connector/J (the test has MariaDB's driver), power loss, the log's purge on a full disk, and separate machines.
