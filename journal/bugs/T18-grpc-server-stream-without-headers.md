# T18: a silent gRPC server stream survived a rollback

- **Found by:** A model tester, who attacked the fix of T9.
- **Symptom:** A `Watch` without a first message was still open at the target after 40 s.
- **Cause:** That fix spared calls whose request was complete, to protect slow unary calls. The proxy cannot tell the two apart.
- **Fix:** Every gRPC call at the target ends at the drain time. Cost: so does a unary call that is unanswered 10 to 20 s after the rollback.
- **Test:** `TestRollbackEndsUnansweredGRPCCallWhoseRequestIsComplete`.
