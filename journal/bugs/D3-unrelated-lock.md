# An unrelated lock closed a moved session

- **Found by:** A model tester.
- **Symptom:** An insert waited 4.8 s and got `57P03` while another table was locked.
- **Cause:** The restore parsed every statement first, and Parse waits for its tables.
- **Fix:** It waits 1 ms, and otherwise defers the statement to its next use.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, the lock case.
- **Cost:** One more query for each restored statement. One from `PREPARE` cannot be deferred, and still waits unless the preparation has restored it.
