# D12: a graceful restart cut an HTTP/2 response

- **Found by:** A model tester.
- **Symptom:** A slow download was reset.
- **Cause:** The socket closed 1 s after the kernel had accepted the last frame, and the next window update reset it.
- **Fix:** The server only shuts down its sending side, and waits for the client or the end of the drain.
- **Test:** `TestDrainedConnectionAcceptsFramesUntilTheClientHasReadItsResponse`.
