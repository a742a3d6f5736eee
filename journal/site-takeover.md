# Taking over from a lost site

**Problem.** With every process of one site gone, nothing can move to the other, although it has a current copy. Only the model exists so far (`spec/handoff.pml`, `SURVIVOR`).

The model takes the worst case: the "lost" site keeps running, and every old message may still arrive.

| Finding | Consequence for the code |
|---|---|
| A follower's stream-taker need not be its most advanced replica | The takeover is `removePrimary` and an ordinary election, from the roles follower and released. An owner needs no change. |
| The lost site keeps issuing epochs through failovers | The survivor jumps by a step that no site reaches alone. An epoch is a PostgreSQL timeline, so the step must fit 32 bits many times, and the search for history files must not walk the gap. |
| `Record.findDecision` reads "the other site owns a higher epoch" as "my release was accepted". A released lost site would become a follower, and be rewound over saved writes. | My first rule was that a takeover implies no acceptance. It passed for the target, and failed for the source: the lost site's armed replica streamed the survivor's new log and was promoted on it. The rule that holds for both is that the survivor sends no log until an explicit command. `findDecision` should still learn of takeovers. |
| After a takeover by a released source, its sealed primary reopens in the old epoch, as it does after a revocation | Harmless, since the election freezes a majority first. The lost site's promotion then lacks that write, so the properties had to ignore it. |
| A write on one replica of the survivor can lose the election | The reported position, and a resource that waits for both sites, must use the follower's majority position. |

Not modelled: restarts and old disks during a takeover, the migration state and jobs (`control move --force` covers part of that), and the lost site's return as a follower.

**A related trap for finalizing one batch.** `recoverFinalization` takes any finalized record as proof that the whole migration is finalized, also in the released version. A single batch
therefore needs a mark of its own in the record and in the agent's stored state.
