# A dump closed the readers that cannot move

- **Found by:** A model tester.
- **Symptom:** A short `pg_dump` on a read replica closed a reader with a held cursor, and one whose password had changed.
- **Cause:** The dump returned every other reader to its proxy.
- **Fix:** A reader is captured first, and stays if its state or its login would not be accepted elsewhere.
- **Test:** `TestReadersOfAReadReplica`.
- **Cost:** Such a reader can still be closed if the dump stops the replay.
