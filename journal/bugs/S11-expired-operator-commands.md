# S11: An expired operator still gave commands

- **Found by:** A model tester.
- **Symptom:** A running dashboard moved a database after the expiry.
- **Cause:** The expiry was checked only in the handshake.
- **Fix:** A connection is closed when a certificate other than a node's expires.
- **Test:** `TestExpiryClosesTheConnectionsOfAPersonAndNotOfANode`.
- **Cost:** None.
