# W16: the proxy decoded `%2F`

- **Found by:** A model tester.
- **Symptom:** A path with `%2F` and a character such as `|` reached the instance with `/`.
- **Cause:** `URL.RequestURI` encodes the decoded path again.
- **Fix:** `httpmessage.GetTarget` forwards the target as it was received.
- **Test:** `TestRequestTargetArrivesUnchanged`.
