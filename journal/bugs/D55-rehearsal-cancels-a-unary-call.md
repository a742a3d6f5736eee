# D55: the start of a rehearsal cancelled a running unary gRPC call

- **Found by:** A model tester, who attacked the fix of D45.
- **Symptom:** The client got the retryable `UNAVAILABLE`, although the instance completed the call.
- **Cause:** A call without response headers may be a stream, and was ended at once.
- **Fix:** It has half of `stream_drain_timeout` to end by itself, as in a rollback.
- **Test:** `TestARehearsalEndsAGRPCCallWithoutHeadersOnlyAfterHalfOfTheDrainTimeout`.
