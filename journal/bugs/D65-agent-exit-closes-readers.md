# D65: the graceful exit of an agent closed its readers

- **Found by:** A model tester.
- **Symptom:** A transaction of 0.5 s at a read-only address was closed when its standby's agent stopped or restarted.
- **Cause:** Readers had 200 ms to leave, since they left while the agent's primaries were suspended. That included the probe before a server's first capture.
- **Fix:** Before its replicas leave, the agent waits for that probe, and then up to 2.5 s for the readers.
- **Test:** `TestReadersOutlastTheGracefulExitOfTheirAgent`.
- **Cost:** An agent with readers exits up to 6.5 s later. Writes flow meanwhile.
