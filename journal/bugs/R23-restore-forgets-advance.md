# R23: Restoring both stores forgets a later advance

- **Found by:** A model developer, in the simulation, while fixing R21.
- **Symptom:** Both backups have weight 20, and the batch then moves. After both stores are restored its weight is 20, and the target site still owns its resources.
- **Cause:** The proxies' saved weights can only lower a restored weight.
- **Fix:** Taking a higher one was rejected on paper. The reporting proxy may have missed a rollback that only the other site accepted, which would bring R21 back,
  and its weight may belong to a later plan, in which the batch has other members. Repeating the advance corrects the weight.
- **Test:** `TestKnownBugRestoreOfBothStoresForgetsALaterAdvance`.

Fixed together with W56: the proxies keep their weights until an operator has confirmed them (`TestRestoreOfBothStoresKeepsALaterAdvance`, `TestWipedProxiesGetNoWeightOfABackup`).
