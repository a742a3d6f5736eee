# D15: `control restore` failed on a replacement host

- **Found by:** A model tester.
- **Symptom:** It reported a missing credential although a token was there.
- **Cause:** It loaded the credential without enrolling.
- **Fix:** It redeems the token, as every other command does.
- **Test:** `TestBackupAndRestoreBringBackASiteStore` checks that the token is looked for.
- **Cost:** None.
