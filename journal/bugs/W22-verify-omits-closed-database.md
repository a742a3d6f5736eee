# W22: `verify` passed without reading a closed database

**Found by** a model tester.

**Symptom.** It exited with 0 although a table of a database with `ALLOW_CONNECTIONS false` was damaged.

**Cause.** Such databases were filtered out silently.

**Fix.** Each but `template0` is reported as skipped, with exit code 5. Sequences, catalogs and Redis remain outside the command's documented scope.

**Test.** `TestAClosedDatabaseIsReportedAsSkipped`.

**Cost.** A closed database has to be opened for `verify` to pass.
