# A temporary slot vanished, and a statement used the wrong table

- **Found by:** A model tester.
- **Symptom:** After a handoff a temporary replication slot was gone, and `EXECUTE` on a temporary table failed with `0A000`.
- **Cause:** The capture ignored slots. The statement was prepared on the standby, where only a permanent table had that name.
- **Fix:** A temporary slot blocks the handoff. Statements are parsed again after the temporary tables exist.
- **Test:** `TestSessionObjectsMoveOrBlockTheHandoff`.
- **Cost:** A session with temporary tables or held cursors parses its statements in the stall.
