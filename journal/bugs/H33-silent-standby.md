# A reader hung at a paused agent

- **Found by:** A model tester.
- **Symptom:** A statement at a read-only address waited for as long as its standby's agent was paused.
- **Cause:** Only a new primary made a proxy abandon a gate.
- **Fix:** A reader's gate is abandoned after three checks, 1 s apart, that find no heartbeat within 2 s.
- **Test:** `TestAReaderIsClosedOnceItsGateIsSilent`.
- **Cost:** Idle readers of that agent are closed too.
