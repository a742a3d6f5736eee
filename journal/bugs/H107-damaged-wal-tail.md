# H107: a standby that had received invalid bytes at the end of its WAL never advanced

- **Found by:** A model, in repeated runs of the reproduction of H2.
- **Symptom:** Both standbys stayed at "catching up", and no write succeeded. The script replaces `pg_wal` while the agent is stopped, but the primary keeps running.
  A process of it wrote one record to the removed file, and the WAL senders read zeros from the new one.
- **Cause:** The agent ended that stream (L38). PostgreSQL still counted the zeros as received, so its replay read them again every 5 ms and terminated each new WAL receiver
  before that had fetched anything. Those streams ended with a plain EOF, which reset the agent's count. Its check of the disk finds damage only if valid records follow.
- **Fix:** After a stream that has not advanced the replay, the agent compares `pg_last_wal_receive_lsn()` with the log, and restarts a standby whose tail is invalid. That fetches
  the bytes again. If they arrive damaged three times, it is copied. An immediate copy was rejected: the primary's next write of that page often repairs it, and both standbys would be erased.
- **Test:** `TestAStandbyFetchesADamagedTailAgainAndIsCopiedOnlyIfItStaysDamaged`. The script passed 10 of 10 runs, each of which restarted a standby. Before the fix it passed 1 of 5.
- **Cost:** The restart closes that standby's readers. Each stream that ends without progress costs one query, of at most 0.5 s.
