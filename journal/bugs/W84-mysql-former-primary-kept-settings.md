# W84: a demoted primary kept its old settings

- **Found by:** A model tester.
- **Symptom:** When it was elected again, it stamped rows in the old time zone.
- **Cause:** Only the start of an agent compared the configuration of a running standby.
- **Fix:** A demotion compares it too, and restarts the server.
- **Test:** `TestAFormerPrimaryRestartsIfItsSettingsHaveChanged`.
