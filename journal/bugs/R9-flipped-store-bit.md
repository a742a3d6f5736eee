# R9: One flipped bit changed a weight

- **Found by:** A model tester.
- **Symptom:** Weight 20 became 60 at both sites after a restart.
- **Cause:** etcd's database file has no checksums, and recovery compared only the logs.
- **Fix:** A voter that restarts from its disk needs a majority with the same hash of the content, and admits nobody before. The attempts rotate by name, so that one omits the corrupt disk.
- **Test:** `TestSiteRecoversFromOneDamagedDatabaseFile`.
- **Cost:** Each attempt with the corrupt disk takes 4 s. Damage under a running member, or one that it passes on in a snapshot, is not detected.
