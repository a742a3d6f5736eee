# W13: `XREAD BLOCK ... $` missed entries

- **Found by:** A model tester.
- **Symptom:** A reader that repeated its command after the hold's timeout reply never saw an entry that a held `XADD` had added.
- **Cause:** The timeout discarded the ID that `$` stood for.
- **Fix:** The gate reads the last IDs before it unblocks the command, drops the timeout reply, and repeats the command with those
  IDs on the next primary.
  A command that is pipelined behind such a read waits in the gate, since the server would run it at the interruption. The gate polls for the
  client's close meanwhile. The interruption also ends the wait for a `WATCH`. A read that cannot be repeated gets Redis's `UNBLOCKED` error.
- **Test:** `TestRedisStreamReadMissesNoEntryAtAHold`, `TestRedisStreamReadInAPipelineMissesNoEntryAtAHold`, `TestRedisStreamReadThatCannotResumeGetsAnError`.
- **Cost:** That error replaces a timeout reply: with a proxy of d60c6e8, on a connection that cannot move, or without the permission for `XREVRANGE`.
