# D10: a half-closed HTTP/1 client got 502

- **Found by:** A model tester.
- **Symptom:** Its call was cancelled.
- **Cause:** The end of the input was taken for a disconnection.
- **Fix:** The proxy sends the first byte of the response in advance, which only a closed socket answers with a reset.
- **Test:** `TestHalfClosedClientGetsItsResponse`.
