# H30: a WebSocket on a silent path never ended

- **Found by:** A model tester.
- **Symptom:** It stayed open while the peer proxy was paused.
- **Cause:** Upgrades cross the link over HTTP/1.1, which has no ping.
- **Fix:** The connection is closed once its path has been ejected for 2.5 s.
- **Test:** `TestWebSocketOnASilentPathIsClosed`.
