# L18: another Redis's files won an election

- **Found by:** A model tester.
- **Symptom:** A primary's host returned with another cluster's append-only file, and overwrote all five replicas.
- **Cause:** A marker named no resource, so its count alone decided.
- **Fix:** A marker carries a hash of the cluster's first CA and the resource's name. Foreign data ranks below all other data, and
  is not overwritten. A random identifier was rejected, since a failover just after its creation would leave two. If all copies
  are foreign, as after a new CA, they keep their order, and the winner tells its replicas that it has inherited their origin.
- **Test:** `TestForeignDataRanksLastAndIsLeftUntouched`, `TestCopiesKeepTheirOrderAndReplicateUnderANewOrigin`.
- **Cost:** Files that release d60c6e8 wrote last have no origin, and still count as the resource's own.

**Still open.** Foreign files that the first release wrote last name no origin, and can win. They cannot be told from the resource's own files of that release, which must still open, and
which may have the only copy of a saved write during an upgrade. `TestKnownBugForeignDataOfTheFirstReleaseOutranksTheOwnData` is the expected failure.
