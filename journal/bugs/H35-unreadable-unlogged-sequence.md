# H35: an unlogged sequence was unreadable after a failover, and blocked handoffs and copies

**Found by** a model tester.

**Symptom.** `nextval` failed with `bad magic number`, and every preflight with `no rows in result set`.

**Cause.** PostgreSQL 15.18 replays a new init fork into a buffer only, and a promotion copies the file. The check of that sequence then failed the whole profile.

**Fix.** Before a failover opens, the agent replaces each such page of zeros with that of a sequence which has the same start value, and which it creates in a transaction that is rolled
back. The check counts a sequence that is still unreadable as unused.

**Test.** `TestANewUnloggedSequenceWorksAfterAFailover`, `TestASequenceThatAFailoverHasLeftUnreadableBlocksNoHandoff`.

**Cost.** A failover lists the relation files once. The sequence restarts at its `START` value, also after `RESTART WITH`. A direct client that reads it before the repair keeps the zeros in a buffer.
