# L37: a repeated replay of a database's file copy emptied it

**Found by** a model tester.

**How it showed.** After `CREATE DATABASE ... STRATEGY FILE_COPY` and a drop of the template, one restarted or rewound replica had an empty database. It counted
as healthy, and a handoff to it lost 50,000 rows.

**Cause.** Each replay of that record copies the template as it is on disk then. A standby repeats the record if it restarts before its next restartpoint, and
`pg_rewind` installs later files before the replay.

**Fix.** A replica is copied, and not started, if such a record lies between its restartpoint and its minimum recovery point. A rewound one is checked when
it becomes consistent. To make that rare, a standby runs a restartpoint within a second of each change to the list of databases.

**Test.** `TestAFileCopyOfADatabaseIsRepeatableOnlyOnFilesThatPrecedeIt`; the two "file copy" cases of `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`.

**Cost.** A standby reads its WAL since the last restartpoint before each start, and runs one more query a second. A replica that was damaged earlier is not examined; `verify` finds it.
