# L54: a cutover went to a replica with another `archive_command`

**Found by** a model tester.

**Symptom.** After `ALTER SYSTEM` on the primary, the cutover exited with 0, and a restore had 0 of 100 rows.

**Cause.** Only `archive_mode` was compared.

**Fix.** A hash of the command and the library is compared, if both servers archive.

**Test.** `TestADifferentArchiveCommandIsAFinding`.

**Cost.** Commands that differ by host need a waiver.
