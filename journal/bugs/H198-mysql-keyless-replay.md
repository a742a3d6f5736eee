# H198, H199: a standby was slow, or stopped, at a table without a key

- **Found by:** A model tester of [the removal of the added key](L103-mysql-standby-updates-wrong-row.md#the-key-is-gone), before any release. A standby now searches such a table as a stock replica does.

| Symptom | Cause | Fix |
|---|---|---|
| One `DELETE` stopped every standby with error 1032 (H199). | The applier searches the table's first index, and finds nothing in a spatial one. | Such a table gets a unique index, which comes first, on an invisible column that is always NULL (`spatial.go`). |
| An update under `PARTIAL_JSON` once did too. | Its events have another type even without a JSON column, and were not converted. | They are, unless a value is a difference. |
| One `UPDATE` of 80,000 equal rows took over 90 s (H198). | The applier visits all equal rows of an event for each. | A batch has at most 2,048 of them. 131,072 took 2.7 s. |
| A table that was loaded seconds before passed the gate's limit for `ADD id`, and was then too large for the rewrite. | The statistics lag. | The gate also counts the rows, and the capture rewrites whatever the gate has allowed. |

- **Tests:** `TestAStandbyFindsARowWithoutAKeyBesideASpatialIndex`, `TestAStandbyUpdatesTheRightRowOfATableWithoutAKey`, `TestABatchHasALimitedNumberOfEqualRowsWithoutAKey`, `TestANumberingThatTheGateHasAllowedIsRewrittenWhateverItsSize`.
- **Cost:** The invisible column, and one rebuild, for a table whose first index is spatial. A failover during that repair leaves the table without it until its next schema change.

## Open: a first index that selects many rows (H198)

100 updates by the second index of 200,000 rows took 1 s on the primary and 86 s on the standbys, on three cores for six servers. A failover then took 74 s, and 2.7 s with the added key.
The test is `TestKnownBugAStandbySearchesATableWithoutAKeyByItsFirstIndex`.

| Option that lost | Why |
|---|---|
| Add the key again | It gave wrong answers without a fault (W97, W102, W104). `sql_generate_invisible_primary_key` still offers it. |
| Omit the first index's column from the event, so that the applier takes the next | Two rows can differ only there. |
| A unique column with a random default | An `INSERT` without a column list, as in a dump, skips that default. Those rows would then be slower than with the application's own index. |
