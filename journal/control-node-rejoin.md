# Control node rejoin

## Problem

Raft assumes that a member never forgets. Suppose a write is on nodes A and B, and C lags. If B comes back on an old
disk, B and C elect a leader without the write. Here that write could be a release, and losing it leaves two owners.
B cannot detect this: an old disk looks like a node that was down for a while. The site must also recover without an
operator after all of its nodes are killed.

## Options

Only the first and the last were built. The others were rejected on paper.

1. **Restart from disk** (the first version). It has the flaw above. Its first start took 2.1 s, in one run.
2. **Restart from disk once all nodes are present.** This was the first guess for the case without a quorum, and it is
   wrong: with all three running, B and C can still elect each other before A campaigns.
3. **The most advanced node forces a new one-member cluster.** etcd's `ForceNewCluster` drops entries above the local
   commit index, which may have been acknowledged. And while the others discard their disks to join, the store is on a
   single disk.
4. **Keep the lagging nodes from campaigning.** etcd has no hook for filtering votes, and a long election timeout
   cannot be undone without another restart.
5. **Run exactly a majority that includes the most advanced log** (chosen). Every election then needs every running
   voter, and Raft's own rule stops the most advanced node from voting for a shorter log. Nothing in etcd is changed.

With a running quorum, a starting node always joins as a new member. The others must commit its removal without it,
which puts everything that it ever acknowledged on a majority of the others. Only then does it discard its disk.

## What the rule needs

- **One instant.** The coordinator collects all statuses twice and requires that no node changed in between. A start
  order carries a ticket from the second round, so a late order cannot add a voter.
- **One coordinator.** Two could interleave their tickets and start different majorities. A fixed one costs no
  availability, because every node has to report anyway.
- **One rejoin at a time.** A quorum of N-1 voters is still a majority of N. With N-2 of five it would not be.
- **Learners do not count.** A marker file is synced before the promotion is requested, and recovery ignores a log without it.
- **A random cluster id.** A disk from before a restore can have a higher term than the restored cluster.
- **Rotation.** A selected disk may belong to a removed member. The voters then stop after 4 s, and the next attempt
  pairs the most advanced node with another.

## Found in etcd's source

- A joining member takes its id from whichever peer answers `/members` first. A lagging peer would give it the id of the
  voter that it replaces, with an empty log. Our peer server makes that read linearizable.
- A message for the previous member at an address gets status 403, and the sender then stops as if it had been removed
  itself. The peer server turns that into 503.
- Member ids are derived from the time in seconds, and a removed id cannot return. We draw them at random.
- The strict reconfiguration check refuses changes for 5 s after a peer connects. A write proves the quorum instead.
- A proposal that was forwarded to a dead leader waits 6 s. `UpdateRecord` sends it again when the leader changes.

## Numbers

Three processes on one loaded 32-core host, with fsync; median and worst of 10 runs, from SIGKILL to the next write.

| Fault | Median | Worst |
|---|---|---|
| Leader killed | 660 ms | 793 ms |
| Follower rejoins as a new member | 144 ms | 182 ms |
| Two nodes restart | 1,444 ms | 1,893 ms |
| All nodes restart | 929 ms | 1,016 ms |

`UpdateRecord` evaluates the transition on the node's local copy and lets the compare-and-swap validate it, which takes
one consensus round. Medians of 2,000 calls through a follower, in three alternating runs: 1.85, 2.01 and 1.92 ms,
against 2.55, 2.55 and 2.13 ms with a linearizable read first.

With the order of the logs reversed in `planRecovery`, 7 of the 16 cases of `TestWriteOnOneRemainingDiskSurvives` failed,
3 of them with a lost write. The random fault test passed 25 rounds on each of the seeds 2 to 5.

## A disk lost during a rejoin

A restart and a wipe within 200 ms of each other left one usable disk and needed an operator, although only one disk had failed.
A stock etcd survives that.

- Keeping the old disk until the promotion does not help: its member is removed, so it forms no quorum.
- Adding the learner before removing the old member only narrows the window.
- `ForceNewCluster` on the remaining disk needs the commit index raised by hand, and fails if that disk is the learner's.
- Chosen: the coordinator does what the operator would. The most advanced disk is exported as a backup and staged on every node.
  The agents verify its records, so it is safe even if that disk is behind. It runs only if a marker shows an unfinished rejoin, or
  if a disk is empty and every pairing of the others has failed. Two empty disks alone still wait, since one may be unmounted.

## Cost

A stock etcd restarts with any majority; this store needs every node once the quorum is lost. Each restart copies the
whole store, and leaves a site of three without redundancy for about 150 ms.
