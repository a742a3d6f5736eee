# Faults on separate machines

The lab runs on one kernel, so it cannot drop unsynced writes or a real packet. The goal here was 200 handoffs and 200
faults on separate machines, with no violation of P1 to P5 and no need for an operator. The check was run by a model that
wrote none of the product.

**The goal was missed at commit 783dd2d.** P1, P2 and P3 held through 1,092 handoffs and 204 faults. P4 was broken once
by a single fault, and several more times by overlapping ones. After 186 faults one site lost its store and needed an
operator. Later commits were not run here.

## What was real

- Eight virtual machines with 8 cores each. A site had three data hosts, each with an agent and a control node, and one
  host with a proxy and the clients. The link had 9 ms RTT and a cap of 1 Gbit/s. Traffic went through tunnels with MTU
  1,500, which limit a host to a few hundred Mbit/s, and processor speeds can differ by a factor of 2 between hosts.
- Three PostgreSQL 15.18 resources (100,000 rows each, 16 MB segments) and one Redis 7.0 cache, with fsync on, on an 8 GB ext4 disk.
  One replica of each database had an `initdb`, and the agents copied the rest. A loop restarted any role 1 s after it exited.
- A power loss killed a host's processes and dropped its unsynced writes. The host then answered with resets; silent
  failures were partitions and pauses.
- One `test/fault/cmd/history` recorder ran at each site, with 150 operations/s a resource through both proxies and probes of
  its site's servers. pgbench offered another 2,000 updates/s to `orders`, and completed 1.34 million, which were not checked.
- Three loops ran `resource handoff`, or `batch advance` and `batch rollback`, 1 to 3 s apart. There was no HTTP service, so
  P5 was observed only as the proxies' acknowledgement.
- After 70 s without faults, one fault followed the end of the last by 2 to 5 s, without waiting for recovery. That, and pauses
  that wait for a handoff phase, made some overlap.

## The counted run: 24 minutes

| Handoff attempts, from the agents' logs | Moved | Declined | Aborted | Unsettled when reported |
|---|---|---|---|---|
| 1,313 | 1,092 | 199 | 20 | 2 |

A fault counts only if a host's own log or a separate heartbeat showed it. Seven slow disks (30 IOPS) are left out,
because the disk probe clearly showed only two of them.

| Fault | Count |
|---|---|
| Power loss: one host (10 of them also wiped), a site, all data hosts | 31, 12, 2 |
| Partition of one host: both ways, one way | 20, 7 |
| Link: cut, cut one way, 100 ms with loss, duplication and reordering | 13, 4, 11 |
| At a handoff phase: agent killed, agent and server killed, agent paused | 13, 6, 8 |
| Killed: primary, primary and its agent, control nodes, Redis, agent, proxy | 12, 10, 4, 3, 1, 1 |
| Host paused for 3 s; clock stepped by 20 s or 1 h; full disk | 13; 10; 8 |
| Graceful restart: agent, proxy | 14, 1 |

The recorders saw 1,465,298 operations succeed, 8,738 fail and 2,345 end unknown. 692,997 database writes in 916 epochs and
146,812 cache writes were acknowledged. The checker found no violation of P1, P2 or P3, and 18 of its P4 rule, with no
exemption passed. The recorders could not read the final state during the last outage. It was read with the same query
after the operator's repair, and added to the histories before this check.

| Measurement | Count | Median | p99 | Worst |
|---|---|---|---|---|
| Longest write across a fault-free handoff, from its actual start: `orders` | 22 | 575 ms | | 819 ms |
| The other two databases | 52 | 400 ms | | 575 ms |
| The cache | 26 | 82 ms | | 208 ms |
| Release window (`release` + `verdict`), fault-free | 100 | 30 ms | | 86 ms |
| Release window, whole run | 1,096 | 30 ms | 141 ms | 3.0 s |
| Primary killed under load, to the next acknowledged write | 12 | 0.47 s | | 1.62 s |
| Primary and its agent killed; a tenth never recovered, see below | 9 | 1.56 s | | 8.25 s |
| `batch rollback`, whole command | 177 | 0.92 s | 10.8 s | 13.2 s |

The fault-free handoffs caused no client error. Their median phases were 56 ms hold, 91 seal, 23 confirm, 11 release,
19 verdict and 196 promote, far above the goal of 85 ms in total. 21 rollbacks returned with ridge's routing not restored:
7 while it was briefly unreachable, which were not timed further, and 14 during its last outage, which exceeded 30 s.

### Every time that a resource acknowledged no write for 5 s

These use both recorders' writes. One recorder alone also stalls when the link cuts it off from the owner, and the
checker's P4 rule counts that if a handoff is near.

| Cause | Count | Duration |
|---|---|---|
| Power loss of the whole owning site, for 2 to 4.5 s, once twice in a row | 29 | 5.0 to 15.3 s |
| All disks of the target site full for 5 s, just after a release | 2 | 7.1 and 7.6 s |
| Two hosts of the site faulty at once or within seconds | 6 | 5.1 to 32.9 s |
| A host down while another's control node had not rejoined | 7 | 8.3 to 25.7 s |
| The site store lost | 3 | until the repair |
| **One fault:** the new primary stopped receiving 0.2 s after it accepted | 1 | 7.2 s |

The last row breaks P4 outside both stated limits. The election ended 3.5 s after the hold began. The winner then opened
only after 3.6 s more, during which the old primary rewound. Why the third replica, whose own partition had healed 2 s before
the fault, did not acknowledge sooner is not known.

In the 32.9 s stall two successive primaries were paused, and both had to rewind. Neither had finished after 25 s. The
likely cause, not confirmed, is that `pg_rewind` copies all of `pg_wal`, which held about 1.3 GB.

### The lost store

A restarted control node discards its disk and rejoins as a learner. On ridge that repeatedly failed with `catch up as a
learner: context deadline exceeded`: once for 155 s, and then for over 2 minutes after a wipe. The store was several
hundred MB, which is the likely cause. Meanwhile `status` showed healthy replicas and no sign of the missing member.
The driver's guard for "one lost disk at a time" read that status, and wiped a second host. So the driver left the fault
model, but a user could not have seen that either. Ridge then reported `1 of 3 control nodes hold the site store`, and
could elect no primary. Emptying all three of its control directories made everything healthy in 9 s, with no write lost.

## What failed on the way

| Run | Commit | Moved | Finding |
|---|---|---|---|
| Setup | efad034 | | Redis's protected mode refused the agent, and no message said so. No page described a first deployment. |
| 1 | df67dcb | 283 | A full disk made an agent delete an intact replica. A handoff interrupted a rewind, which became a full copy. |
| 2 | 92312bf | 306 | A 4 s link cut cost remote clients 7 s, by TCP's retransmission backoff. A pause and a slow disk stalled a handoff for 6.9 s. |
| 3 | 6a7ea03 | 244 | After a clock step of 1 h, a rollback reported a routing time of 3,600 s. |
| 4 | b3edd82 | 402 | Meant to be counted, and abandoned when a disk filled by itself. |

None of these runs violated P1, P2 or P3. In run 4, `wal_keep_size` had its default of 16 GB, and each epoch adds a 16 MB
segment that this setting does not count. The site store had also grown to 365 MB in 6 minutes. After a power loss, recovery
chose the control node with the full disk as a voter, and a healthy one discarded its disk to rejoin. North could then elect
no primary. Emptying the full disk, the only one that the site lost, destroyed its store.

The counted run therefore set `wal_keep_size` to 48 or 512 MB, `max_wal_size` to 256 or 512 MB and `checkpoint_timeout` to
30 s. Its first two fault schedules were those of run 4.

## Next

Changed since, and tested only on one machine: the store keeps 30 s of history and 250 Raft entries, a learner has 2 minutes
to catch up instead of 15 s, a control node does not start on a full disk, and `status` names unavailable control nodes.

Repeat the run, and let the wipe wait for `unavailable_controls` to be empty. Keep a rejoining control node's old disk until
it is promoted. Keep `pg_rewind` from copying WAL that the replica has.

The 7.2 s stall has two halves. A primary that sends but does not receive takes 3.2 s to replace: 0.9 s until its lease
lapses, 1 s until it is suspected, and 1 s for the grants that the standbys went on giving. Letting it renounce the lease
would remove 2 s, but a primary whose standbys are both down would then force an election that needs all three. Why the
third replica was late is still unknown; the servers' logs were not kept.
