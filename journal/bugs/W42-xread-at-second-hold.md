# W42: a pipelined `XREAD` missed entries at a second hold

- **Found by:** A model tester.
- **Symptom:** It got a timeout reply at the rollback.
- **Cause:** W13's fix did not recognize the repeated command, whose IDs are explicit.
- **Fix:** A repeated read delays the next command too.
- **Test:** `TestRedisStreamReadInAPipelineMissesNoEntryAtAHold`.
- **Cost:** None.
