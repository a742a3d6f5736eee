# W27: a restarted standby answered beyond `max_read_lag`

- **Found by:** A model tester.
- **Symptom:** After one kill of a standby, the read-only address lacked writes that were 13 to 20 s old, with a limit of 10 s.
- **Cause:** The proof of the lag outlived the server process, and the next one replays from its last restartpoint.
- **Fix:** The proof and its pending samples belong to one process.
- **Test:** `TestLagProofAppliesToOneStreamingProcess`.
