# W43: a large abandoned write ran after a hold

- **Found by:** A model tester.
- **Symptom:** A `SET` of 2.5 MB whose client had left ran after an aborted handoff, over a newer value.
- **Cause:** W39's fix watched the client only while the gate was silent.
- **Fix:** It does so once the gate has taken no input for 100 ms.
- **Test:** `TestALargeAbandonedWriteDoesNotStartAfterAHold`.
- **Cost:** An upload that stalls so long is cut off, unconfirmed, if its client closes its sending side.
