# A handoff cut off a slow reader

- **Found by:** A model tester.
- **Symptom:** A client that was still reading the result of a committed `DELETE ... RETURNING` or `LPOP` was closed.
- **Cause:** The proxy abandoned a gate 1 s after a route change, even while it was waiting for its own client.
- **Fix:** Only time without input from the gate counts, and none while the client has output to read. A gate that still sends heartbeats gets 10 s.
- **Test:** `TestAHandoffDoesNotTruncateTheReplyOfASlowReader`.
- **Cost:** A deposed gate that answers heartbeats but never redirects keeps a session for 10 s instead of 1 s.

The end of a reply just over the 2 MiB stream window stayed in the old agent, and was lost if that exited. After a route change, the proxy now
buffers up to 4 MiB for such a client (`TestASlowReaderGetsItsReplyAfterTheFormerPrimaryHasGone`).
