# H173, H134: a client changed the primary's GTIDs

- **Found by:** Model testers. The `SET GLOBAL gtid_purged` of a default dump made the primary errant, and no comparison ended (H173). `RESET BINARY LOGS AND GTIDS` stalled writes for 20 s (H134).
- **Cause:** The gate passed both. A removed binary log counted as a slow disk.
- **Fix:** The gate refuses both, and names the alternative. A primary whose current file has been removed fails within three checks, which are 1 s apart.
- **Test:** `TestTheGTIDsOfAPrimaryAreNeitherResetNorExtended`.

## A direct client's `gtid_purged`

- **Fix:** The primary's agent logs those GTIDs as a property, and each promotion adds them (`purgedgtids.go`). No primary can then log a transaction under one, so it is safe to excuse them on every replica.
- **Test:** `TestTheGTIDsThatADirectClientHasPurgedMakeNoReplicaErrant`.
- **Cost:** One query a second. A primary that fails within that second is still left as errant, and so is one whose agent is of 8fd8432b.
