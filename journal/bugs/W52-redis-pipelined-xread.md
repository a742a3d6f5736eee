# W52: a hold timed out a pipelined `XREAD` with `$`

- **Found by:** A model tester, as a lead that a test of the gate confirmed.
- **Symptom:** `XREAD BLOCK 0 STREAMS s $` behind a `BLPOP` ended at a hold. A client that repeats it misses the entries in between.
- **Cause:** `CLIENT UNBLOCK` names a connection and no command. If the `BLPOP` had just ended, it hit the read, whose IDs the gate had not resolved.
- **Fix:** Such a read stays in the gate until the earlier blocking commands are answered. If it has passed in parts, the hold ends the earlier command
  with an `UNBLOCKED` error instead of a timeout. The first version delayed every incomplete `XREAD`, and a model tester found that it stalled long pipelines.
- **Test:** `TestRedisStreamReadIsNotTimedOutInPlaceOfAnEarlierCommand`, `TestOnlyABlockingRelativeReadWaitsForAnEarlierRead`.
- **Cost:** Such a pipeline takes one more round trip between the gate and the server.
