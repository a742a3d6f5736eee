# R25: `residual` exited with 0 after a rollback during its count

- **Found by:** A model tester.
- **Symptom:** A batch was rolled back during the count, and no client used the source site's proxies. The exit code was 0, although that site owned a resource.
- **Cause:** The blockers and the list of proxies were read only before the count.
- **Fix:** Both are read again after it. A failure of that query is a blocker, and a proxy that was added meanwhile is unmeasured.
- **Test:** `TestResidualReportsWhatChangedDuringItsMeasurement`.
- **Cost:** One more status query.
