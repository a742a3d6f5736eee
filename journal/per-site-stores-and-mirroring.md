# Per-site stores and the mirrored migration state

## Problem

With two sites, any consensus group that spans the link has its majority at one of them. A cut link, or switching that
site off, would leave the other unable to fail over its own databases or to roll a weight back. Both are required.

## Options

Only the last was built; the others were rejected by reasoning, so they have no numbers.

| Option | Why not |
|---|---|
| One etcd cluster across both sites | The minority site cannot elect a database primary during a cut. |
| A witness at a third site | There is no third site. |
| Both sites write the state and merge it | Two advances could order opposite handoffs. Only "lower the weight" merges safely. |
| **One store a site, one writer of the migration state, and a mirror** | Chosen, with that one mergeable command accepted at both sites. |

## Decisions

**One key guards the whole state.** A step is one compare-and-swap, with no ordering between keys to get wrong. At first that key also
held everything, up to 1.4 MB. The plan, the operations and the events now have keys of their own, which the same transaction writes
([control-plane-scale.md](control-plane-scale.md)). The mirror's delta for one step is 19 KB before compression
(`TestLargestStateFitsOneWrite...`). It still repeats the last 64 results; it omits the plan and the old events.

**The home site is the parity of the epoch.** The first draft had a `home` field beside `(epoch, counter)`. A restored home
site and a release in flight could then both take the same next epoch with different homes. With odd epochs for the source
site and even ones for the target, equal versions have equal homes.

**`control move` has no refusal.** The release is the old home's last write, and the accept is the new home's first. Unlike
a database, the new home has nothing that could make it refuse, and no write stalls while it waits. A cut in between leaves
no writer, never two.

**Fences travel in the mirror.** Each leader raises its own site's records to the generations in the state that it holds.
There is no cross-site call to retry, and a new leader does the same thing as the old one. A transfer is complete when
the destination's record is `owner` at the operation's generation. That stays true however old the mirrored record is,
and it needs only one site, so a rollback at 20% finishes during a cut.

**A rollback is never forwarded.** The other site stores it as a local limit on the weight, and the mirror carries it to
the home site, which deduplicates it by command id. The healthy path and the cut path are the same code, and no timeout
has to pass before the routing changes.

**A restored store is silent until it has heard the other site.** Comparing versions alone is not enough: a restored home
that accepts a few commands overtakes the mirror's counter and overwrites newer state. It also sends its proxies no
weights, since theirs are newer. The cost is that a site restored after the other is gone needs `control move --force`.

**Proxy reports stay out of the store.** 1,000 proxies would be 2,000 writes a second. Each node passes them to its
siblings in memory, so any node can answer `status` or serve the mirror, and nobody has to find the leader.

**A proxy is unreachable after 3.5 s of silence.** The first value was 2 s. With a paused control leader on the lab, steps
then finished without the live proxies that had been watching it: they need 1.5 s to leave the stream, and a report
to the paused node blocks for 1 s more.
