# Fencing and leases

**Problem.** One replica at most may answer in an epoch, and nobody may see a write that is not on a majority, whatever is
killed, paused or restored from an old disk.

## Who runs an election

The starting design had control nodes coordinate failover by calls to the agents. Agents already exchange lease renewals,
so they see a failure first, and a second coordinator would need its own crash recovery. Now each agent runs one
level-triggered machine over one message type, its whole status, and the site store only arbitrates by compare-and-swap.
There is no retransmission code, releases travel as datagrams with no extra path, and the real machine runs unchanged in
the simulation (3,000 schedules in 24 s on 12 cores).

## Promises without a local file

A synced promise file does not survive the restore of an old disk, so a restarted node has to read the store anyway. The
epoch in the store is taken before any promise is given, which makes that read sufficient and the file redundant. The
cost: an agent that restarts while its site store is down stays out until the store returns.

## The reply barrier

| Option | Covers | Cost |
|---|---|---|
| Reject `synchronous_commit` changes and intercept cancels | not dynamic SQL, not `pg_cancel_backend` | none |
| Wait for a majority at the flush LSN | not `synchronous_commit=off` | waits for other sessions' commits |
| Commit a marker whenever the snapshot has changed and WAL is unflushed (commit "agent: supervise PostgreSQL and Redis replicas") | all | one majority commit a statement |
| Find each newly ended transaction's commit record in the saved WAL; marker only if one is missing | all | one local query a batch of replies |

The third was built first, on the guess that a marker is cheap. With 250 other commits a second, `select 1` took 14.1 ms
through the proxy against 0.46 ms idle, and checkout, with 36 calls, collapsed. With the fourth it took 2.5 ms beside 260
commits a second, and next to no markers were written. Both were measured at a load average of about 170 on 32 cores, so
only the ratio means anything. `database-path.md` has what then removed most of the queries and markers.

## Flaws found before they ran

- Review of the model: a restored store trusted any recent status of the other site. An agent that had been cut off since
  before a handoff could make both sites the owner. The other site now echoes a nonce after a linearizable read.
- The model: two follower appointments, one old disk and one election lost a write that a handoff had confirmed. Elections
  now check the accepted position before promoting.
- The simulation, seed 507 of a mutated build: two reconstructions of a record with no surviving agent had the same
  version, so the other site ignored the second for ever. Versions of reconstructed records now start from the wall clock.
- The simulation, seed 1801: a former primary with unsaved WAL was chosen to take the stream at a follower, and an empty
  replica was copied from it. The simulated supervisor lacked the real one's rule that such a replica is not ready, and now
  has it. With that rule, choosing by LSN would still have alternated between the two diverged copies, so the choice rotates.

One rule has no failing mutant in the simulation, "a timeout does not reopen a requested release": the source's peers
gossip the released record before the primary can get a majority. The model covers it.

## Calls as Go structs

The starting layout had protobuf definitions. The records and statuses are the state machines' own comparable structs, so
generated types would have meant a second copy and conversions both ways. `api` declares typed Connect procedures over
those structs with a JSON codec. Nothing on the data path is JSON except one handshake a connection.

## A WAL receiver that starts 15 s late

An independent check saw a new primary wait 15.2 s for its only standby, whose log was silent. Stock PostgreSQL 15.18 with
`wal_retrieve_retry_interval=5ms` does the same once in 2,000 to 10,000 receiver starts, and one new connection to the
postmaster ended the stall within 11 ms in 6 of 6 cases. The agent now makes that connection every 250 ms while it waits for
the receiver. The stall is too rare to have been reproduced with the change in place. It may also explain the late replica
in `separate-machines.md`.

## A primary that sends but does not receive

Such a primary took 3.2 s to replace on separate machines: 0.9 s until its lease lapsed, 1 s until it was suspected, and 1 s
for the grants that the standbys had gone on giving.

| Option | Outcome |
|---|---|
| The primary renounces its lease for good | Rejected on paper: with both standbys briefly down it forces an election that needs all three. |
| A standby stops granting once it suspects | Rejected on paper: a standby that returns alone would never grant again. |
| The primary ignores grants for statuses older than 0.4 s | Chosen. |

With that rule, a status without a lease that was sent 0.4 s after the last granted one proves that no grant can be used. Both
times are the primary's, so no clocks are compared. The standbys also count their 1 s from the last renewal, and not from the
lapse. The cost is that a site needs a round trip under 0.4 s to hold a lease, where 0.9 s sufficed. The simulation requires
under 2.5 s on 50 seeds, and without the rule it shows a stale reply.

## A rewind that copied all retained WAL

`pg_rewind` up to 18 copies every file in the source's `pg_wal`, which is up to `wal_keep_size` plus `max_wal_size`. Its file list
passes through the agent's tunnel, so the agent drops the rows of segments before the fork and beyond the source's position.
`pg_rewind` then deletes the target's own old segments, which a lagging follower site might still need, so they are hard-linked
aside and put back.

## A slow recovery that was seen once

`serve/primary_hangs_before_its_marker` once took 5.7 s. One more run on a loaded host passed, and the cause is unproven.
