# S2: an upgrade with a body crashed the proxy

- **Found by:** A model tester.
- **Symptom:** An anonymous client ended the process.
- **Cause:** The upload and the upgraded connection read one buffer concurrently, and neither goroutine recovered.
- **Fix:** An upgrade whose body would stream gets 400. The goroutines of connections, streams, uploads and mirrors recover from a panic and end only their own work.
- **Test:** `TestUpgradeWithStreamedBodyIsRefused`, `TestPanicEndsOnlyItsConnection`.
