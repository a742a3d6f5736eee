# L6: a database copied by file during seeding was wrong at the copy

**Found by** a model tester.

**Symptom.** After `CREATE DATABASE ... STRATEGY FILE_COPY` or `ALTER DATABASE SET TABLESPACE` during a copy, the replicas were healthy and a cutover served 0 of 50,000 rows.

**Cause.** The WAL record of these statements holds no data. Its replay copies the template's directory, which the seeding had read at a later time.

**Fix.** Before a copy gets its control file, the receiver searches its WAL for that record, and starts again from a new checkpoint if there is one. Comparing `pg_database` was rejected: it misses a database that moves and returns, and a standby whose restartpoint precedes the statement.

**Test.** `TestCopyStartsAgainAfterADatabaseWasCopiedByFile`.

**Cost.** The copy's WAL is read once more. Such a statement costs the whole copy, and is noticed only at its end. A replica that was copied earlier is not examined; `verify` finds it.
