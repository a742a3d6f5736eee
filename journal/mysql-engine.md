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

The barrier trusts no setting: it compares the size of the binary log file with the saved offset.

A tester (a model) found these by reading, before any run: replication filters drop rows but keep the GTID; a stock `mysqldump` sets `sql_log_bin=0`; a standby logs a `TRUNCATE` of a
`MEMORY` table; a clone lacks MyISAM rows. Filters and such tables are now refused at the start, the other engines are disabled, and the gate ends a session whose tracker reports `sql_log_bin`.

## Sessions

The server speaks first, so the proxy sends the greeting, and the gate learns the password by `caching_sha2_password`'s full path. The proxy has a self-signed certificate
unless `client_tls` is set, as a stock server has. The gate connects by TCP to a private loopback address. The Unix socket lost, since every client would be `localhost`, and so `root@localhost`.

The gate always negotiates session tracking, and strips it for clients without it. Nothing else shows a pending `SET TRANSACTION`, which Go's driver sends as a request of its own.
An error packet has no status, so a session is not idle after one until a hidden ping has answered.

## What is left

