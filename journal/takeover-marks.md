# Takeover marks through restores and adoptions

**Problem.** The marks of a takeover were merged from every source because they only increase. An adoption cleared them, so any older copy became the newest (L86, L87, L89).

| Rule | Where | Rejected |
|---|---|---|
| The marks outlast a detach and an adoption. The control node merges both sites' copies and hands them out. | `MergeTakeovers`, `adoptServer` | A watermark below which marks are void. A disk from before the takeover would then never be set aside. |
| A restored record's marks count for nothing. A host stores each mark before its server acts on it, and a verification needs all three hosts. | `GetTrustedTakeovers` | Trusting them while the other site is silent. A link cut would then revive a takeover that release 8fd8432b has cleared. |
| A site that answers as a later owner overrules a host's declaration of its loss | `isOtherSiteLaterOwner` | |
| One function decides what is set aside, and never selects the primary of the current era. An adoption marks its origin and the running standbys as current. | `needsSetAside`, `AdoptedData` | Comparing timelines. Those of the two sites can collide, and Redis has none. |
| Setting aside never erases. The host stores a destination that does not exist yet. | `ReserveSetAsidePath`, for every engine | Comparing the files with an existing destination, which each engine would need for itself. |

**Upgrade.** An agent of 8fd8432b clears `SetAsideEpoch` in an adoption, and would erase its replica if a mark then reached it. So a reset keeps only the marks that its requester sends,
and an adoption after a takeover is declined while it involves such an agent. A host that 8fd8432b has adopted again takes the epoch of that adoption as its `SetAsideEpoch`, and a verified record of
an era without marks voids those of an old disk.

**Evidence.** The simulation runs takeovers by either site, returns, rejoins, handoffs, finalizations, detaches, adoptions by both releases, restores of any earlier backup and old disks in random order.
It found one fault of the fix: a kept mark made the primary of a new adoption count as deposed before it had a record, so it served no standby.
The Promela model has no restore, adoption or rejoin to extend, since its stores are perfect registers. The simulation runs the real nodes instead.

## Leads about takeovers

| Lead | Outcome |
|---|---|
| A finalization races a takeover by the source site | Confirmed in both simulations. The target's records stayed final after they had lost the resource, so a restore made it a second owner, and the finalized state outranked the takeover's. A finalization now counts only with the site's last loss (`hasLastLoss`, `outranksState`; `TestATakeoverUndoesAFinalizationThatTheSurvivorHasNotHeardOf`). Refusing the takeover lost: the source site cannot know, and may hold the last copy. |
| `--stateless` moves jobs once the link returns | Confirmed, since a job follows the weight. It now stays until the batch's next cutover or rollback (`TestATakeoverOfStatelessServicesMovesNoJobOnceTheLinkReturns`). |
| The lost site's read-only address fails until the rejoin | Confirmed by reading: its proxies tried only the stopped standbys. They now use the survivor's (`TestReadersCrossTheLinkOnlyOnceTheirResourceIsFinalized`). |
| Returning agents of cc449ca promote a server | No bug of this release. A cluster must not skip a version, and a takeover needs a complete upgrade. Such an agent knows no takeover. |
