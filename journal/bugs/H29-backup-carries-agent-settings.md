# H29: a backup carried the agent's settings

**Found by** a model tester.

**Symptom.** Its restore did not start without `restore_command`, and then its commits waited for absent standbys.

**Cause.** The agent wrote them to `postgresql.auto.conf`.

**Fix.** They are in a file whose name backup tools omit, which `postgresql.auto.conf` includes if it exists. A new agent moves the lines of the first version there.

**Test.** `TestABackupOfAnAdoptedServerHasItsOwnSettings`.

**Cost.** Still open: the `reject` rules stay in a backup's `pg_hba.conf`, which has no optional include in PostgreSQL 15. The test expects that failure. A file system snapshot has the settings too.

**Rejected by reading.** An `@` file that backups omit would keep the restored server from starting. A separate `hba_file` needs a restart, and would ignore the operator's reloads.
Without the rules, a direct client could write for 0.5 s.

**Since then.** The agent's own listener refuses those logins, and no reject rule is written ([private-servers.md](../private-servers.md)).
