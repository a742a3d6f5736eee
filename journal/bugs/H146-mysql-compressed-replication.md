# H146: with `replica_compressed_protocol`, every commit hung on six healthy replicas

- **Found by:** A model tester.
- **Symptom:** The adoption completed, and no write did.
- **Cause:** No server could connect to its agent, and a standby acknowledges markers without its server.
- **Fix:** The agent overrides that option and two like it. A standby streams only once its server has requested the log.
- **Test:** `TestACopyOfAServerWithUnusualOptionsServesAndKeepsItsTimeZoneAndCertificate`.
