# H106: a session that was idle after a Parse without Sync blocked every cutover

- **Found by:** A model tester.
- **Symptom:** After `prepare()` in asyncpg 0.27, a dry run and a cutover were declined: "the session is idle in a transaction".
- **Cause:** asyncpg sends Parse, Describe and Flush. The server keeps an implicit transaction open until the next Sync.
- **Fix:** If such a transaction has had only Parse, Describe and Close messages, and has been idle for 100 ms, a gate that needs a boundary sends a Sync and drops its reply.
- **Test:** `TestASessionThatIsIdleAfterAParseWithoutSyncMoves`, `TestAParseWithoutSyncEndsNoTransactionThatHasRunAStatement`.
- **Cost:** The table locks of that Parse end earlier, and a drain can wait 100 ms for such a session.
