# L94, H133: a standby repeated a schema change with other variables

- **Found by:** A model tester.
- **Symptom:** A column that was encrypted under `block_encryption_mode` decrypted to NULL after a handoff (L94). Other variables stopped all five appliers (H133).
- **Cause:** The binary log has few of a session's variables, and the gate refused a fixed list of four.
- **Fix:** While the statement waits for its acknowledgement, the capture logs 7 session variables, 12 global ones and the plugins. A standby whose applier has other values restarts it around that statement. The four refusals are gone, which closed even reading sessions (D92). [The design](../mysql-unlogged-state.md) has the options that lost.
- **Test:** `TestAStandbyRepeatsASchemaChangeWithTheVariablesAndPluginsOfItsSession`.
- **Cost:** A few queries for each schema change on each replica. A standby of an earlier release ignores the values. A statement that fails on the standbys for another reason still needs a copy.
