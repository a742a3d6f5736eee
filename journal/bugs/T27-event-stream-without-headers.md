# T27: an event stream without response headers survived a rollback

- **Found by:** A model tester.
- **Symptom:** An instance that sends its headers with the first event kept such a stream at the target 39 s after a rollback, and `status` did not count it.
- **Cause:** Only a gRPC call counted as a stream before its response headers.
- **Fix:** So does a request with `Accept: text/event-stream`.
- **Test:** `TestRollbackEndsEventStreamThatHasNoResponseHeaders`.
- **Cost:** None.
