# D57: nested transactions abort every cutover

- **Found by:** A model tester.
- **Symptom:** A client that keeps a transaction open while it runs another on a second connection (`REQUIRES_NEW`, XA) made every cutover abort.
- **Cause:** The drain waits for the outer transaction, which waits for the held inner one.
- **Open:** No fix was tried. The gate cannot tell which held request an open transaction waits for.
- **Test:** `TestKnownBugATransactionWaitsForAHeldOneOfItsClient` is expected to fail.
