# T9: a gRPC stream without response headers survived a rollback

- **Found by:** A model tester.
- **Symptom:** Its messages reached the target after 30 s.
- **Cause:** A stream was registered only with its response headers.
- **Fix:** It is registered before it is sent, and ends with `UNAVAILABLE`.
- **Test:** `TestRollbackEndsGRPCStreamThatHasNoResponseHeaders`.
