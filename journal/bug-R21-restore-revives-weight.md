# R21: Restoring both stores revives a rolled-back weight (open)

- **Found by:** A model tester.
- **Symptom:** Both backups had weight 100, and a rollback followed. After both stores were restored, all traffic returned to the rolled-back build, and `status` listed no problem.
- **Cause:** `adoptPeerState` verifies a restored state against the other site's alone, even if that is restored too. Only the proxies' saved snapshots know the later weight.
- **Fix:** None has been tried. Two restored sites could take the lower of the backup's weight and the one that a proxy has saved, as a local rollback. Proxies do not report their weights, so that changes their protocol.
- **Test:** `TestKnownBugRestoreOfBothStoresRevivesARolledBackWeight`.
