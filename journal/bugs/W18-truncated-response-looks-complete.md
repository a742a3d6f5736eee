# W18: a truncated response looked complete over HTTP/1.0

- **Found by:** A model tester.
- **Symptom:** Half a body ended with an orderly close.
- **Cause:** For HTTP/1.0 that close marks the end of the body.
- **Fix:** The socket has a linger time of 0 while such a request runs, so every other end, a killed proxy included, is a reset.
- **Test:** `TestTruncatedResponseResetsAnHTTP10Client`.
