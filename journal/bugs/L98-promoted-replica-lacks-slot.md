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

**Left.** The slot is still lost if the first replica that answers lacks it too, and no other offers it within 2 s (`TestASlotThatOnlyTheSlowestReplicaHas`), or if its WAL takes over 15 s to fetch.
Waiting longer would stop a site that could serve. Keeping the other copies, and moving the primary to one of them later, would avoid both, and was not tried.

While the origins are locked, a drop reaches the standbys only as an order ([W26](W26-dropped-slot-returns.md)). A standby remembers such drops, and does not take those slots back from one that has missed the order.
