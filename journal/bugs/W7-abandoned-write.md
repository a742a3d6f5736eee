# An abandoned write started later

- **Found by:** A model tester.
- **Symptom:** A write whose client had left 12 s earlier ran when the link healed, and overwrote a newer one.
- **Cause:** The gate started a delayed request before the close behind it had arrived.
- **Fix:** Heartbeats bound the age of the input. A held or delayed request waits for a fresh one, and is dropped if its client has closed.
- **Test:** `TestAnAbandonedWriteDoesNotStartLater`, `TestAnAbandonedRedisWriteDoesNotStartAfterACut`.
- **Cost:** A client that only closes its sending side gets an error for a delayed request.
