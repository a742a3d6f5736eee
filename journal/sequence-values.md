# Sequence values and the reply barrier

PostgreSQL logs a sequence 32 values at a time. A transaction that only calls `nextval` usually writes no WAL, so the
barrier finds no commit to wait for. Its value can depend on the record of another transaction, which stays unflushed while
that one is open and for a while after its rollback. On PostgreSQL 15 the barrier released such a reply with 104 and 144
bytes unflushed. A failover could then have issued the value again.

| Option | Result |
|---|---|
| A marker after each rollback | Leaves the open transaction, and delays all replies after every rollback |
| Save the whole log before every reply | Complete, but each read under write load waits for a commit |
| Save it for every reply of a session that has used `nextval` | A second wait for each commit of an ORM that draws its keys first |
| **Save it if the transaction may call `nextval` and no command tag shows a written row** | Chosen. A written row implies a commit record after the sequence's record. |

The costs in the table follow from the design and were not measured. A function that calls `nextval` by name and also
writes takes the slow path, since its tag is `SELECT`. [guarantees.md](../docs/guarantees.md) lists the calls that the gate
cannot see.
