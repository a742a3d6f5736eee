# H113: 1,000 small unlogged tables blocked a rollback

- **Found by:** A model tester, on a heavily loaded host.
- **Symptom:** The preflight exceeded its 20 s.
- **Cause:** The search for a row ended each `COPY` by closing the connection, so each pass logged in once for each table.
- **Fix:** Before the hold, a `COPY` of up to 256 KiB runs to its end. The same rollback then took 15 s on that host (one run).
- **Test:** `TestOnlyALargeUnloggedTableCostsANewLogin`.
- **Cost:** Each pass reads that much of each table. A larger table still costs a login.
