# W94: after a handoff, a Redis user without the permission for `DISCARD` stayed inside `MULTI`

- **Found by:** A model tester.
- **Symptom:** `EXEC` got `NOPERM`, and redis-py then returned `QUEUED` as the value of a `GET`.
- **Cause:** The gate failed the transaction of a lost `WATCH` by sending `DISCARD` as the client's user.
- **Fix:** It sends `EXEC` with an argument. The server checks the argument count before the permissions, and discards the transaction of any `EXEC` that it rejects.
- **Option that lost:** Queuing an unknown command before the `EXEC` works too, but adds a reply to hide.
- **Test:** `TestRedisLostWatchNeedsNoPermissionForDiscard`.
- **Cost:** The server counts one error for each such transaction.
