# H65: `evacuate` closed every Redis request

- **Found by:** A model tester.
- **Symptom:** With one `BRPOP` worker, 12,733 of 13,050 requests failed over 20 s. Another tester reported it as D44.
- **Cause:** The switchover waited for a gap between long transactions, whose tracking assumes PostgreSQL and panicked.
- **Fix:** A Redis gate waits for no gap.
- **Test:** `TestRedisWorkerDoesNotDelayASwitchover`.
- **Cost:** None.
