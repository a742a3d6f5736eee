# T46: a cutover to a slow data disk stopped writes for 53 s

- **Found by:** A model tester.
- **Symptom:** With fsyncs of 1.6 s outside the WAL at the target, the cutover exited 0, and six promotions in turn were abandoned.
- **Cause:** The prediction measured only the WAL's disk. The watch of the replay also ran while the agent flushed its own files, during which the server is idle.
- **Fix:** The target times an fsync in its data directory, and the prediction adds six of them. From 300 ms, the cutover is declined before any hold. The watch covers only the waits for the server.
- **Test:** `TestTheFlushesOfTheAgentAreNoStalledPromotion`, and the case of a slow data disk in `internal/agent/capacity`.
- **Cost:** One fsync a second at the target while a handoff is prepared. A target of the previous release reports no such time, and a rollback is never declined for it (R41).
