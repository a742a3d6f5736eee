# H173, H134: a client changed the primary's GTIDs

- **Found by:** Model testers. The `SET GLOBAL gtid_purged` of a default dump made the primary errant, and no comparison ended (H173). `RESET BINARY LOGS AND GTIDS` stalled writes for 20 s (H134).
- **Cause:** The gate passed both. A removed binary log counted as a slow disk.
- **Fix:** The gate refuses both, and names the alternative. A primary whose current file has been removed fails within three checks, which are 1 s apart.
- **Test:** `TestTheGTIDsOfAPrimaryAreNeitherResetNorExtended`.
- **Left:** `gtid_purged` by a direct client (`TestKnownBugADirectClientMakesThePrimaryErrantByGTIDPurged`). Excusing those GTIDs on one replica is unsafe: it would skip a later transaction with one of them.
  Every replica would have to add them at the same position of the log, which was not tried.
