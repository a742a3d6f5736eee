# S4: `detach` removed a password

- **Found by:** A model tester.
- **Symptom:** A server whose password was an ACL rule admitted everyone.
- **Cause:** The detach restored the recorded `requirepass`, which was empty.
- **Fix:** The adoption leaves existing passwords alone, and a detach never restores an empty one.
- **Test:** `TestDetachKeepsThePasswordsOfTheDefaultUser`.
- **Cost:** A password that the inventory added stays after a detach.
