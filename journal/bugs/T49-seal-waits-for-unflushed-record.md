# T49: a seal waited for a record that nothing flushes

**Found by** a model tester, from the lead of C22. With `archive_mode=always` and a direct writer with asynchronous commits, writes were held for 1.77 s and the handoff aborted: in 8 of 8 runs with `wal_writer_delay=1ms`,
and in 1 of 16 with the default.

**Cause.** The seal reads the end of the log from the file. A record without a commit reaches the file with the page of an earlier commit, but a WAL sender sends only what is flushed. A segment switch usually flushes it, but that mode has none.

**Fix.** If the end stands still inside a segment for 10 ms, the seal commits a marker, unless the server has flushed that position.

**Test.** `TestASealFlushesARecordThatNoCommitFollows`.

**Cost.** One query in a seal that is already late.
