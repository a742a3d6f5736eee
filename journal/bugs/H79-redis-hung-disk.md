# H79: a Redis primary with a hung disk was not replaced

- **Found by:** A model tester.
- **Symptom:** No write succeeded and no failover began for 60 s.
- **Cause:** A wait for the disk counts as work, and only PostgreSQL had a watch of its commits.
- **Fix:** The primary's agent makes a synced write every 2 s, and fails the server if one takes 20 s.
- **Test:** `TestAHungDiskEndsThePrimary`.
- **Cost:** That write.
