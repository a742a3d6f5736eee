# H147: `mysqlbinlog --stop-never` made the agent kill the primary

- **Found by:** A model tester.
- **Symptom:** The adopted server was restarted within seconds.
- **Cause:** The tool and the capture both had the server id 1 and no UUID, so the server ended the older dump.
- **Fix:** The capture has a UUID and another id.
- **Test:** `TestACopyOfAServerWithUnusualOptionsServesAndKeepsItsTimeZoneAndCertificate`.
