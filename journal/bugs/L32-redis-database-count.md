# L32: a changed `databases` reached only some servers

- **Found by:** A model tester.
- **Symptom:** Writes to database 20 overwrote database 0 on the replicas.
- **Cause:** A restarted agent kept its running standby, which then rejected `SELECT`.
- **Fix:** Such a standby is restarted, and no replica skips a command (L17).
- **Test:** `TestStandbyWithAnotherDatabaseCountIsNotReattached`.
- **Cost:** A full copy for each standby.
