# D96: a forgotten finalization, and a command that ran twice

- **Found by:** A model, by reading.
- **Symptom:** The loss of both stores forgot that a batch without a resource was finalized. A command that its client sent again after 64 others had ended ran again.
- **Cause:** Only records outlasted the stores, and only the stored result showed that a command had run.
- **Fix:** The proxies report the finalized batches of their saved routing, and an unconfirmed state keeps that list until the weights are confirmed. A client that sends a command again states the time since its first attempt. If 64 commands have ended in that time and the result is absent, the command is refused as having an unknown outcome. A rollback is exempt.
- **Rejected:** A longer list of ids, which only moves the limit.
- **Test:** `TestTheProxiesKeepTheFinalizationOfABatchWithoutAResource`, `TestACommandIsNotResubmittedOnceItsResultMayBeEvicted`.
- **Cost:** Two optional fields in messages, and one in the state. The finalization is still forgotten if the home site's proxies lose their saved routing too.
