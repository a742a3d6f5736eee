# H105: a very long Redis pipeline of transactions stalls

- **Found by:** A model tester.
- **Symptom:** A client that wrote 600,000 transactions before it read a reply blocked until its timeout, with about 275,000 of them applied.
- **Cause:** The limit of S12. The gate keeps 32 MiB of unanswered commands, and reads no reply that the client does not take.
- **Attempt:** A limit of 128 MiB. The 600,000 transactions completed, but 1,500,000 stalled after 973,450, and that one client raised the agent's peak memory to 670 MB, from 169 MB. The change was not kept.
- **Rejected:** Smaller entries only move the limit. A session that is no longer tracked would block every handoff. Replies in memory would bring back S12.
- **Fix:** While a request waits for a reply and the client does not read, the gate passes the replies through the barrier into an unlinked file, and sends them from there.
  Reading them frees the unanswered commands, so the number of commands has no limit. W58 needed this too, since a request now waits for any blocking command before it.
- **Test:** `TestRedisPipelineRunsToItsEndBeforeItsClientReads`.
- **Cost:** Up to 1 GiB in the temporary directory, which is about 60 million small transactions. Past that a client that reads nothing is closed after 10 s, instead of stalling.
