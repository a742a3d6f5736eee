# D86: a slow server resets the upload of a half-closed client

- **Found by:** A model tester.
- **Symptom:** On a loaded host, a Redis pipeline of 2.3 MB whose client had closed only its sending side was reset midway, in 3 of 8 runs. With cc449ca it was 2 of 8.
- **Cause:** W43's fix takes 100 ms of backpressure for a hold, and cannot tell a half-close from a close.
- **Fix:** The proxy announces the end of the input ahead of the data, and the gate, which knows whether it has delayed the request, decides. See W44. The old rule
  remains only toward an agent of cc449ca, which accepts no such frame.
- **Test:** `TestASlowServerReceivesTheWholeUploadOfAHalfClosedClient`.
