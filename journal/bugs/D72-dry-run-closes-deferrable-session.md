# D72: a dry run closed a `SERIALIZABLE READ ONLY DEFERRABLE` session

- **Found by:** A model tester.
- **Symptom:** While another session had a serializable transaction open, a dry run closed an idle session with those defaults: `57P03`, "capture session state: i/o timeout".
- **Cause:** The gate's own queries ran under the session's defaults, so their snapshot waited for that transaction.
- **Fix:** In a session that is read-only by default, the transactions of a capture and of a full restore turn `transaction_deferrable` off first.
- **Test:** `TestADeferrableSessionMovesWhileASerializableTransactionIsOpen`.
- **Cost:** The capture of a read-only session reads each setting with two statements in place of one function call.
