# W88: after a crash, a new table had the rows of a leftover file

**Found by** a model tester. A table with one row showed 1,775 once the crashed replica was the primary again.

**Cause.** PostgreSQL reserves 8,192 OIDs with one WAL record, and does not flush it before it names files after them. The crashed primary's log ended at the fork, so it rejoined without a rewind.
Its successor issued the same OID, and the replay wrote the new table into the old file.

**Fix.** After each election, the new primary consumes 8,192 OIDs before it opens. The leftover file is then an orphan, as after a crash of a single server.

| Option | Why not |
|---|---|
| Remove the files in that range | After a wraparound of the OIDs, a live relation can have such a number. |
| Rewind a replica that has such a file | The file can outlast a re-election, and reach other replicas in a copy. |

A planned handoff skips nothing: no transaction is open, and the seal flushes the log.

**Test.** `TestAFailoverReissuesNoOIDThatAFileOfTheCrashedPrimaryMayHave`.

**Cost.** One query in each failover.
