# D86: a slow server resets the upload of a half-closed client

- **Found by:** A model tester.
- **Symptom:** On a loaded host, a Redis pipeline of 2.3 MB whose client had closed only its sending side was reset midway, in 3 of 8 runs. With cc449ca it was 2 of 8.
- **Cause:** W43's fix takes 100 ms of backpressure for a hold, and cannot tell a half-close from a close.
- **Open:** W44's check would allow dropping that rule for a current gate. It stays, since a gate of cc449ca asks for no check after a hold, and since it covers a check that times out.
- **Test:** `TestKnownBugASlowServerEndsTheUploadOfAHalfClosedClient` is expected to fail.
