# A handoff removed the login timeout

- **Found by:** A model tester.
- **Symptom:** An unfinished login was still open after 70 s.
- **Cause:** The timer ended with the redirect, and the idle session never reached the next gate.
- **Fix:** It reconnects there, and the timeout counts from the client's connection. A first attempt closed the stream silently, which the proxy
  retried for ever; the gate now sends `08P01`.
- **Test:** `TestTheLoginTimeoutIncludesTheTimeAtEarlierGates`.
- **Cost:** None.
