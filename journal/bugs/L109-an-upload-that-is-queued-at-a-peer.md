# L109: an upload that is queued at the other site still runs after its client has left (open)

- **Found by** a model tester, who attacked the fix of [L105](L105-a-held-upload-ran-after-its-client-had-left.md).
- **Symptom.** 6 of 60 uploads of over 64 KiB that crossed the link to an overloaded service started 0.2 to 1.3 s after their client's close. So did uploads with `Expect: 100-continue` at either site.
- **Cause, by reading.** Only the proxy that delays a call checks its client, which for a peer is a stream. The first proxy watches for a close only once it has read the body, which the stream's window prevents.
  After `100 Continue`, no byte of the response is left with which to provoke a reset.
- **Not tried,** for lack of time: set `confirmClient` for each streamed body that a peer has kept waiting, and count the end of a delayed client's input as a close once no probe is possible.
- **Test.** None yet. It needs a way to keep one call in a peer's queue. A held upload with `Expect: 100-continue` whose client closes before it has read anything does not run, so that shows nothing.
