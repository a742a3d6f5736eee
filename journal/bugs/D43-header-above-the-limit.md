# D43: a header of 130 KiB passed

- **Found by:** A model tester, as a lead.
- **Symptom:** An HTTP/1 request got no 431, although the limit is 128 KiB.
- **Cause:** net/http adds 4 KiB to `MaxHeaderBytes`.
- **Fix:** The proxy subtracts them.
- **Test:** `TestOversizedHeaderIsRefused`.

Two related leads were settled by reading, without a change. HTTP lets a proxy drop a trailer, and the manual now says which. A client that leaves during a
stalled body looks like a half-closed one until the next write or TCP keepalive, which ends its call.
