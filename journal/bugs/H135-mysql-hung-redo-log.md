# H135: a MySQL primary with a hung redo log stayed the primary

- **Found by:** A model, by reading. With the server's flushing thread suspended, a commit waited without end.
- **Cause:** The watch of commits saw only the binary log and the agent's log, which such a commit never reaches.
- **Fix:** While those stand still, it also counts a waiting commit whose redo log is unflushed and does not advance. After the same 20 s, the primary fails over.
- **Test:** `TestAPrimaryWhoseRedoLogHangsFails`.
- **Cost:** One query a second on an idle primary.
- **Also fixed:** A damaged record in the last segment of the agent's log blocked copies until that segment was full. It now ends with the next entry (`TestAStandbyIsCopiedPastADamagedRecordOfTheLastSegment`).

## A replica that fails at each start

- **Fix:** After five failed starts in a row, a standby is copied if the last one has logged an error about its files, and none about space, memory or permissions (`failedstart.go`). If the copy does not start either, it is not repeated.
- **Test:** `TestAStandbyThatFailsAtEachStartIsCopiedOnlyIfItsDataIsTheCause`.
- **Cost:** A setting that only InnoDB refuses can cause one needless copy for each run of the agent. The old files are kept until the copy is complete.
