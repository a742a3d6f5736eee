# A stale capture undid a reload

- **Found by:** A model tester.
- **Symptom:** After an aborted handoff and a reload, a moved session fell back to read committed.
- **Cause:** A capture was reused until the session's SQL could have changed it, but a reload needs no SQL. The gate's queries also consumed the
  reload's ParameterStatus messages.
- **Fix:** Each hold captures again, and each capture reads the seven settings that are restored whatever their source. The client is sent the values
  that it has missed.
- **Test:** `TestAMovedSessionHasTheSettingsOfTheLastReload`.
- **Cost:** One local round trip for every session in the hold.
