# H22: One corrupt store file kept a site without a quorum

- **Found by:** A model tester.
- **Symptom:** The coordinator selected itself, panicked in etcd, and did so again after each restart.
- **Cause:** Only the Raft log was read before the selection.
- **Fix:** A waiting node reads its whole database file, and reports a disk error if that fails. It then joins as a new member.
- **Test:** `TestSiteRecoversFromOneDamagedDatabaseFile`.
- **Cost:** One read of the file for each recovery attempt.
