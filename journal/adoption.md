# Adoption without a restart

## Problem

The first version took over at an agent's first start: it killed any server in the data directory, started it as a standby with the
safety settings on its command line, and promoted it so that timeline equals epoch. That is an outage, and a typing error in
`data_directory` would have killed another database. Three invariants stood in the way of attaching instead.

## Timeline equals epoch

A running primary cannot change its timeline. Options:

| Option | Verdict |
|---|---|
| Promote a standby, by a switchover within the site | Cuts off every direct client, which are all clients at that time |
| Take the primary's timeline as the epoch | Epoch 1 is below the new record's route, and a second adoption would reuse an epoch that the proxies have cached |
| Let the first epoch write a timeline at or below it | Chosen. Logs stay ordered, since nobody has written in the epochs between. Each agent stores that first epoch, because the log does not show it. |

The record needs no new transition: the primary submits the `Verify` that a survey would have, naming itself. While a site attaches,
nobody promises, so no survey can complete at either site.

The order matters. The first draft wrote the record and then enabled the quorum. A crash between the two elects a standby that lacks
commits which plain PostgreSQL had confirmed, so the quorum and a marker on a majority come first. The simulation models direct clients
that are confirmed without a majority until then, and injects its usual faults from the first moment of the adoption.

An empty replica joins by itself, so that a replaced host needs no command. It joins only for a peer that is past the adoption. With
any peer, it could announce itself before its own order arrived, and the primary would take that for a lost store and stop.

## Settings on the command line

An attached server can only get them through `postgresql.auto.conf`, which the agent checks twice a second. An `include` there does not
survive `ALTER SYSTEM`, which inlines it. Using that file for every server would have made `detach` free of restarts, but would let
`ALTER SYSTEM` release waiting commits of direct clients on every primary for the whole migration. So the command line stays, and a
primary that an agent has started restarts once at its detach.

`wal_log_hints` needs a restart, and a default PostgreSQL 15 has neither it nor checksums. Demanding it would have made nearly every
adoption restart. It only decides between a rewind and a copy, so it waits for the next start. `pg_rewind`'s own check does not protect
that case: the crash recovery before it runs with the agent's settings and updates the control file. The agent records the first
timeline from which a rewind is safe.

## Configuration of copies

Debian's files are outside the data directory, and a hand-started server may have `max_connections` on its command line. Each adopted
server publishes its effective configuration as one file in its data directory. Every copier and `pg_rewind` carry that file without
knowing of it, and the receiver unpacks it before its next start.

## Reattaching

A query cannot prove that a server is a standby for good: between consuming the `promote` file and ending recovery it looks like one.
The agent notes each standby's pid and start time, and removes the note before a promotion. A primary is never reattached after its
agent restarts, since its lease has lapsed and the other replicas may have elected.

SIGTERM still stops the servers. With `wal_retrieve_retry_interval=5ms`, a standby without its agent forks and logs up to 200 times a
second, which is fine for an upgrade and not for a stop. SIGUSR2 is the restart.

## Direct access

`listen_addresses` needs a restart. `pg_hba.conf` has no negation, so the agent rejects the 33 prefixes around the gate's address, and
terminates what those cannot tell from the gate. The gate's connections are known by their local address, recorded at the dial. A scan of
the agent's sockets was the alternative; it races with short sessions, whose backends outlive their sockets.

## What failed in testing

- With `--allow-restart`, `wal_level` was first passed only on the primary's new command line. Its copies inherited `minimal` from the
  files and never started. Such values are now written to `postgresql.auto.conf`.
- The test with a tablespace saw rows of a discarded transaction on the new primary. The copy had started from a checkpoint before the
  `CREATE TABLESPACE`, whose replay linked it to the source's directory, and both were on one host. A source with tablespaces now
  checkpoints first.
- The walk-through first put a data directory where the agent keeps its sockets, and the copy never started. The inventory now rejects that.
- The systemd check had seen only canned output. A user manager of systemd 252 showed three units that it missed: a script that waits
  for the server, a unit without a main process, and one that is enabled at runtime. `SITESHIFT_TEST_SYSTEMD=1 go test ./internal/agent/engine`
  repeats that. Accepting any ancestor as the main process would blame `sshd` for a server in the foreground of a shell.
- With `standard_conforming_strings=off`, the preflight's patterns lost their backslashes, and it silently checked no module.

## The longest write during an adoption

`go test -v ./test/adoption` logs the longest write of one direct client that writes every 5 ms. In three runs on 16 cores of a
shared host, with PostgreSQL 15, a nearly empty database and fsync on, it was 111 to 144 ms across an adoption and its seeding.
With an existing synchronous standby it was 556 to 867 ms, across an adoption and a detach. No write failed.
