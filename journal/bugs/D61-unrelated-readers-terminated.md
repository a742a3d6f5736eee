# D61: one blocking reader made a handoff terminate the other readers of its standby

**Found by** a model tester.

**How it showed.** One reader held a lock that the replay of a `TRUNCATE` needed. Up to 8 of 10 readers with transactions of 20 ms got `57P01` at the next handoff.

**Cause.** The agent ended every open transaction while the replay waited.

**Fix.** For a lock it ends only the holders. PostgreSQL does not name the other side of any other conflict, so the agent then ends the transactions that have
lasted for 0.1 s, and for a snapshot only those that have one.

**Test.** `TestOnlyTheReaderThatBlocksTheReplayIsEnded`.

**Cost.** A transaction can delay the replay for 0.1 s longer.
