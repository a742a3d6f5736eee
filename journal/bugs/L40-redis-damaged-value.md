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

## The uncovered tail

The third replica could crash between logging a write and covering it. If those bytes were then damaged and it won, the damage spread.
Ranking a covered copy higher fails if the damaged one has a later marker. A start now truncates the log at the first uncovered byte.
That had been rejected, because uncovered bytes can hold confirmed data. Each such case needed its own answer:

| Uncovered, but confirmed | Answer |
|---|---|
| Files of earlier releases, and a primary during its adoption | Only a *binding* checksum permits truncation. It has a second line with the checksum of the first, so a damaged size cannot truncate. cc449ca ignores that line. |
| A power loss drops a new checksum file | It is created by a rename, with a sync of the directory. |
| A handoff's target confirms a position from `INFO`, not by an acknowledgement | `ReadProgress` extends the checksums before it reports a standby's position. |
| The checksums were removed for each start | They stay, unless the file has become shorter. A start reads the file twice instead of three times. |
| A new file after a rewrite has no checksum yet | That of the removed file stays until it has, and makes the new one count as uncovered. |
| Up to 500 ms of direct clients' writes on the primary | They are covered when the agent ends the server. After a crash, a standby with the same marker outranks the primary. |

Covering the file when the agent *notices* a crash was rejected: a paused agent would cover the damage.
A file that is shorter than its checksum still counts as an old disk, and loads unverified, since a copy of a live directory looks like that.

Tests: `TestDamageInAWriteThatTheReplicaHasNotAcknowledged`, `TestUncoveredWritesLoadOnlyWithoutABindingChecksum`.
