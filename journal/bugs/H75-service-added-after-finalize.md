# H75: a service that was added after `finalize` got 503

- **Found by:** A model tester.
- **Symptom:** Its calls went to the closed site, and a plan for it was declined.
- **Cause:** A service in no batch always ran at the source site.
- **Fix:** It runs at the target once the source is closed.
- **Test:** `TestAServiceInNoBatchRunsAtTheTargetOnceTheSourceIsClosed`.
