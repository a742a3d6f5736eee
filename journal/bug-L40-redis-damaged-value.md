# L40: a damaged value replaced the intact copies

- **Found by:** A model tester.
- **Symptom:** One zeroed sector inside a value loaded without an error. That replica won after a crash of its site, and all six
  held the damage.
- **Cause:** The incremental append-only file has no checksum.
- **Fix:** The agent keeps a checksum beside each file of commands, and verifies it before a start. A mismatch counts as damaged files (H20).
  The first version extended it twice a second, did not sync it, and had none from a start until the next synchronization. It is now synced before
  a replica acknowledges a write and before the primary confirms one, rebuilt right after a load, and kept for a base file without a preamble too.
- **Test:** `TestDamageInsideAValueCountsAsEmpty`, `TestChecksumsCoverAWriteBeforeItIsConfirmed`, `TestDamageInABaseFileWithoutPreambleCountsAsEmpty`.
- **Cost:** A write waits for a fourth sync, and a start reads the file three times.

**Open.** The third replica can crash between logging a write and covering it. If those bytes are then damaged and it wins, the damage spreads
(`TestDamageInAWriteThatTheReplicaHasNotAcknowledged`, an expected failure). Discarding uncovered bytes was rejected: in the files of earlier
releases, and after writes of direct clients, they hold confirmed data. Ranking a covered copy higher fails if the damaged one has a later marker.
