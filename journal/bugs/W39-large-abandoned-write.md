# W39: a large abandoned write ran after a cut

- **Found by:** A model tester.
- **Symptom:** After a cut of 5 s, a write of 2.5 MB whose client had left overwrote a newer value.
- **Cause:** The close waited in the proxy behind the rest of the request, and heartbeats overtook both.
- **Fix:** The proxy checks for the client's close while it forwards a request that a silent gate has delayed, and then drops the rest.
- **Test:** `TestALargeAbandonedWriteDoesNotStartAfterACut`.
- **Cost:** A client that closes only its sending side loses such an upload too.
