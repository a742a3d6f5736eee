# R13: Slow elections made a store restore itself from one disk

- **Found by:** A model tester.
- **Symptom:** With one empty disk, three slow attempts could lose acknowledged writes. It was found in the manual.
- **Cause:** Failed attempts were taken as proof of a removed member.
- **Fix:** Nodes report their membership, and the salvage needs the most advanced disk to show the removal. A repeated restore also keeps every earlier `etcd.before-restore`.
- **Test:** `TestSlowElectionsCauseNoSalvage` and `TestSecondRestoreKeepsTheDataFromBeforeTheFirst`.
- **Cost:** None.
