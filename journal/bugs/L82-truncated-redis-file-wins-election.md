# L82: a Redis replica with an empty or truncated file won an election

- **Found by:** A model tester.
- **Symptom:** After three servers had crashed, a standby with an empty base file or an empty earlier incremental file won, and 2,000 of 2,001 keys were gone on all six replicas.
- **Cause:** Redis loads an empty part without an error. The agent had no checksum of an RDB base, and took any file that was shorter than its checksum for an old disk. The last file still had the newest marker.
- **Fix:** The agent reads the manifest, and before any confirmation records the base's length and the number of the file that continues it. The base's checksum follows in the background.
  A part or manifest that is missing or shorter is damage, also while the server runs. The load may remove an incomplete last command, so a `.loading` file allows that one shortening.
- **Also found:** After such a load the checksum was removed and written again. A crash between the two made the next start discard the whole file. It is now overwritten.
- **Options that lost:** Hashing a new base before the next reply holds writes for seconds. Forcing the RDB format takes a setting away, and still accepts an empty file.
- **Tests:** `TestEachFileThatIsEmptyTruncatedOrMissingCountsAsDamage`, `TestNoFailureOrCrashDuringAStartLosesASavedWrite`, `TestFilesOfThePreviousReleaseLoadUnlessTheirBaseIsEmpty`.
- **Cost:** A start reads the base once more. The base gets a `.crc32` file, which 8fd8432b ignores. A file-level copy of a running replica can count as damaged.
- **Limits:** A base without the RDB preamble has no recorded length from the end of its rewrite until the next write or periodic check.

## The other files

An empty or truncated `siteshift-configuration.json` kept the replica from starting, and without the file a replica could win an election with no ACL user. A duplicate now replaces it
(`TestEitherFileOfTheStoredConfigurationRestoresTheOther`). A failed read of `redis.pid`, of the stored clock offset or of the data directory no longer counts as a missing file.
