# L18: another Redis's files won an election

- **Found by:** A model tester.
- **Symptom:** A primary's host returned with another cluster's append-only file, and overwrote all five replicas.
- **Cause:** A marker named no resource, so its count alone decided.
- **Fix:** A marker carries a hash of the cluster's first CA and the resource's name. Foreign data ranks below all other data, and
  is not overwritten. A random identifier was rejected, since a failover just after its creation would leave two. If all copies
  are foreign, as after a new CA, they keep their order, and the winner tells its replicas that it has inherited their origin.
- **Test:** `TestForeignDataRanksLastAndIsLeftUntouched`, `TestCopiesKeepTheirOrderAndReplicateUnderANewOrigin`.

## Files of the first release

Files that d60c6e8 wrote last name no origin, and counted as the resource's own: during an upgrade from d60c6e8 they could have the only copy of a saved
write. That upgrade now passes through cc449ca, whose primary writes a marker with an origin before it serves. A marker without one is therefore older than
any with this resource's, or foreign, and ranks below it. Such markers keep their order among themselves, so a stopped cluster of d60c6e8 still opens.
Keys without any marker had to move below them too, or a stray snapshot would have won over that cluster's data.

- **Test:** `TestDataWithoutAnOriginKeepsItsOrderBelowTheOwnData`.

## If d60c6e8 wrote every replica's files last

No file then names its resource, and neither the record's epoch nor the author's name tells two clusters apart, since both repeat. At most one disk is
assumed to be wrong, so a second replica is evidence. Requiring equal markers would have blocked most clusters that stopped under load, where the primary is a marker ahead. The append-only file
still has the earlier markers, so a promise carries the digests of the last 30, and the winner must contain another replica's last one. Otherwise the election
waits for an operator. A seed of a new resource needs no second copy.

- **Test:** `TestDataWithoutAnOriginWinsOnlyIfItContinuesAnotherReplica`, `TestDataWithoutAnOriginPromisesItsLastMarkers`.
- **Cost:** A genuine primary that is over 15 s of writes, or a rewrite of its file, ahead of both standbys needs the waiver `redis_origin`.
- **Assumption:** Two clusters have no marker in common, which is the same epoch, author's name, count and byte offset. They can if one has never been written to. Its files then show nothing
  that a lagging replica of the other would not.
