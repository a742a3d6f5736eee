# H105: a very long Redis pipeline of transactions stalls

- **Found by:** A model tester.
- **Symptom:** A client that wrote 600,000 transactions before it read a reply blocked until its timeout, with about 275,000 of them applied.
- **Cause:** The limit of S12. The gate keeps 32 MiB of unanswered commands, and reads no reply that the client does not take.
- **Attempt:** A limit of 128 MiB. The 600,000 transactions completed, but 1,500,000 stalled after 973,450, and that one client raised the agent's peak memory to 670 MB, from 169 MB. The change was not kept.
- **Open:** Buffering the replies or shrinking the entries only moves the limit too, and without a limit one client can exhaust the agent's memory.
  A session that is no longer tracked would block every handoff.
- **Test:** `TestKnownBugALongPipelineOfTransactionsWaitsForItsReplies` is expected to fail.
