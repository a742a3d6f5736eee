# L98: the promotion of a just-rewound replica destroyed a logical slot on all replicas

**Found by** a model tester, under random faults: a consumer missed 6,636 rows. An `evacuate` that exited 0, or a second failover, showed it.

**Cause.** `pg_rewind` and a copy remove a replica's slots, and the replica can win before the primary has sent them again. The standbys
then dropped their copies, since the new primary's order lacked the slot. A rewind just after an installation also left `reinstallDelay` in force, so the gap lasted up to a minute.

**Fix.** Before any promotion, `recoverSlots` compares the slots' origins in the catalog with the replica's copies. It takes a missing one, and
its WAL, from any other replica, if its own log contains that copy's confirmed position. A rebuild ends `reinstallDelay`.

**Options that lost.**
- Ranking by copies in the election: the longest log must win, with or without them.
- A second check of the successors in a switchover: it leaves a gap, and does nothing for a failover.
- Keeping the slot through the rewind: a deposed primary's slot can be confirmed after the fork, and a copied replica has none to keep.

**Tests.** The third step of `TestSlotsFollowThePrimaryWithinASite`, `TestAStandbyWithoutACopyTakesAnOfferAndDeliversEveryChange`, `TestARebuildEndsTheReinstallDelay`.

**Cost.** With `wal_level=logical`, one query in each promotion. A replica that lacks a slot restarts, waits up to 2 s for an offer, and up to 15 s for the WAL.
The copy comes from a state file, so the consumer may receive more changes again. The procedure `ReadSlotOffers` is new: a replica of 8fd8432b offers nothing.

**The wait for an offer.** It first ended after 2 s, also on a slow host or while an agent restarted. But no commit is possible without a standby of the own site, so waiting for one costs no write.
The promotion now repeats its request until one of them has answered, for up to a minute, and the 2 s apply only to the further replicas. `TestAPromotionWaitsForTheSlotsOfOneReplicaOfItsSite` shows that with simulated peers.

A second model tried to make that wait delay a promotion in a lab, and could not: an election has just heard a peer of the site, and any answer of it counts, also an error. With all three servers killed during a link cut, the next write took 5.1 s.
Two failovers from a paused agent, each just after a rewind, took 3.3 and 3.5 s, and one winner took the slot from its peer. A handoff beside a paused agent of the target moved. The slot survived each.

**WAL that takes over 15 s to fetch** no longer loses the slot. The replica installs it anyway, and its rounds as the primary fetch the rest from the replicas that report a copy, newest first.
Until then PostgreSQL answers the consumer that a segment has been removed, and does not advance the slot (`TestASlotWhoseWALComesAfterThePromotionDeliversEveryChange`).

**A slot that nobody offers** no longer lets a consumer skip changes, as the one that found this bug did by creating it anew. Before its first client, the new primary creates a physical slot of that name,
which can be neither decoded nor created again. Its origin stays, so each later primary does the same until an operator drops it (`TestAConsumerCannotCreateASlotThatAPromotionHasLost`,
`TestAStandbyKeepsNeitherAPlaceholderNorACopyOfALostSlotAndStillMissesIt`). That costs a second query in each promotion with `wal_level=logical`, and the wait for offers while a placeholder exists.
A successor of 8fd8432b has no placeholder. Neither has a slot that is under a second old, since no round has recorded it.

**Left: such a slot is lost,** and its consumer needs a new snapshot (`TestASlotThatOnlyTheSlowestReplicaHas`). No wait can close that. A replica that has the only copy and is silent may be slow or destroyed,
and the winner gets the same messages in both cases. In the second it must promote, so it does in the first. By reading, taking the copy back later fails too: a replica that has just been rewound also lacks the horizon slot and the slot's
`catalog_xmin`, so its vacuum can remove catalog rows that the copy needs, and PostgreSQL 15 then decodes wrongly without an error. Only the trigger can be made rarer, by copying the slots during a rewind; that was not tried.

While the origins are locked, a drop reaches the standbys only as an order ([W26](W26-dropped-slot-returns.md)). A standby remembers such drops, and does not take those slots back from one that has missed the order.

**Examined again, with no change.** The winner and the first replica to answer are a majority, so the loss needs a slot that is on no majority of the site, and on no replica that answers within 2 s, of the other site's three either.
Copying during a rewind would help only if two replicas of a site are rebuilt at once during a link cut. Otherwise the slot is new, and only holding the reply to its creation until a standby has restarted with it would close that.
No slot could then be created while a standby is down, since the other may not restart. Both were weighed by reading, and not built.
