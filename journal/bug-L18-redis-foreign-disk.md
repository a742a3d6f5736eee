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
- **Limit:** If d60c6e8 wrote *all* replicas' files last, nothing in them tells a foreign one from the others. That ends with the first election.
