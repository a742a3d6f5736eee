# Taking over from a lost site

**Problem.** With every process of one site gone, nothing can move to the other, although it has a current copy.

## The model

`spec/handoff.pml` (`SURVIVOR`) takes the worst case: the "lost" site keeps running, and every old message may still arrive.

| Finding | Consequence for the code |
|---|---|
| A follower's stream-taker need not be its most advanced replica | The takeover is `removePrimary` and an ordinary election, from the roles follower and released. An owner needs no change. |
| The lost site keeps issuing epochs through failovers | The survivor jumps by a step that no site reaches alone. An epoch is a PostgreSQL timeline, so the step must fit 32 bits many times, and the search for history files must not walk the gap. |
| `Record.findDecision` reads "the other site owns a higher epoch" as "my release was accepted". A released lost site would become a follower, and be rewound over saved writes. | My first rule was that a takeover implies no acceptance. It passed for the target, and failed for the source: the lost site's armed replica streamed the survivor's new log and was promoted on it. The rule that holds for both is that the survivor sends no log until an explicit command. `findDecision` should still learn of takeovers. |
| After a takeover by a released source, its sealed primary reopens in the old epoch, as it does after a revocation | Harmless, since the election freezes a majority first. The lost site's promotion then lacks that write, so the properties had to ignore it. |
| A write on one replica of the survivor can lose the election | The reported position, and a resource that waits for both sites, must use the follower's majority position. |

## Epochs that the lost site can never issue

| Option | Why not |
|---|---|
| A large jump, as the model suggested | PostgreSQL finds the next timeline by probing history files one by one, and a WAL receiver fetches each. A jump of a million needs a million synced files on each replica. |
| A jump of a few hundred | Affordable, but a site that is cut off and fails promotions in a loop reaches it. |
| A ceiling that the other site must raise | A long link cut would then stop failovers, which work today. |
| Residue classes for the two sites | Distinct, but not ordered, and proxies compare routes by epoch. |
| **An era above the timeline** (chosen) | `epoch = era * 1,000,000,000 + timeline`. Nine conversions between the two changed. Decimal, so that an operator can read it. |

The timelines of the two sites can still collide, which is harmless because their logs never meet. A gap of 8 keeps the usual case out of a shared WAL archive.
Release cc449ca would take such an epoch for a timeline and write a billion placeholders. So a record with an era is encoded with format version 2 and without `initialized`, on which that
release does not act, and the command is declined while such a node answers at the survivor.

## The return

A rewind would be cheap, but erases the divergent writes, and Redis has none. Each replica therefore sets its data aside and is copied. That costs a full copy across the link for each
resource that changed owner, and disk space until the operator removes the directories. Hard links make it instant and restartable, and work if the data directory is a mount point. Whether a disk has
been set aside is stored on that disk, so a replica that was down during the rejoin does it later. The servers stay stopped until `site open`, because a direct client would read frozen data.

The marks in the record only increase, so the record, the hosts' files and the other site's statuses are simply merged. That is what lets a survivor recover its store alone.

Found on the way:

- The simulation: a replica that had set its data aside copied the divergent log back from its site's primary, which had not yet. A deposed replica now serves no downstream.
- The simulation: an owner stopped waiting for both sites just as the follower recorded that it did. It now also needs the follower's word that it no longer expects the wait.
- By reading: the lost site's read-only replicas report a higher position than the survivor's, which a later election would take for two old disks.
- By reading: `keepRollbacksAfterForcedMove` would have turned the lost site's lower weights into rollbacks on its return.
- The lab: a former Redis primary refuses direct clients until it has caught up, so `site open` showed nothing.
- A model as tester: a returning site's control nodes served their old state for 0.1 to 0.3 s, and started a job that the survivor was running. A node that has started now first waits up to 2 s for the other site's version.
- The same tester: after a restore of the survivor's store, the lost site's migration state won. The records' marks now commit the takeover again.
- An approval cannot be stored in the migration state, whose writer may be the lost site. It has a field in the site's own state.

## Waiting for both sites

The follower's primary streams its majority position, and the gate waits for it after the barrier and the lease. Statuses were rejected as the carrier because each would need a step of the node and a signature;
a call for each batch of replies would add half a round trip on average. At first only replies that end a transaction waited, since one inside a transaction holds its row locks for a round trip. That lost writes (L84 in `bugs`).

During a link cut the resource confirms nothing. Falling back after a timeout would lose exactly the writes that the option exists for: a site is usually cut off before it is known to be lost.

## Costs, and what was not shown

Two runs of `bench/takeover` with 10 databases, on 3 cores that other work shared, with a round trip of 9 ms:

| | Without the wait | With it |
|---|---|---|
| One client, median of each round | 1.56, 1.57, 1.48, 1.18, 1.19, 1.48 ms | 14.1, 12.9, 13.1, 12.8, 13.3, 14.3 ms |
| 32 clients on one row, commits/s | 325, 475, 521, 481, 506, 403 | 315, 275, 419, 490, 347, 470 |

The hot row is a closed loop, and was limited by the cores, so the prototype's 1,000 commits/s were not reached with or without the wait. Both takeovers served everything after 5.3 s.
320 databases need about 130 GB as a lab, and were not run. Redis resources as a cheaper stand-in did not start, probably because the lab prepares each extra database as a PostgreSQL.
The parts that grow with the count are one store transaction for each resource, and one poll of the agents with a timeout of 0.7 s. A resource whose agents miss that poll is added for up to 15 s.

A control node that starts while the other site is silent grants no job for 2 s. Limits that remain: a site that is only cut off confirms writes until it hears the survivor, and a proxy that starts before its
control nodes uses its saved route to an external resource. A cache that the survivor owns is not emptied, since that would load the databases at the worst time.

**A related trap for finalizing one batch.** `recoverFinalization` takes any finalized record as proof that the whole migration is finalized, also in the released version. A single batch
therefore needs a mark of its own in the record and in the agent's stored state.
