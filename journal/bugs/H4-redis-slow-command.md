# H4: a busy Redis was killed

- **Found by:** A model tester.
- **Symptom:** A script of 4 s emptied a cache.
- **Cause:** An unanswered ping counted as a failure.
- **Fix:** Since 8dfd4ee a server that uses the CPU or the disk is kept (busy-or-frozen.md).
- **Test:** `TestRedisSessionsGetTheAnswersOfOneServer/slow_script`.
- **Cost:** An endless script needs `SCRIPT KILL`.
