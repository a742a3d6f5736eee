# R11: The dashboard's confirmation was not tied to what it showed

- **Found by:** A model tester.
- **Symptom:** A dialog for 20% to 100% moved a batch from 0, or with other members.
- **Cause:** The command carried only the batch's name and the final weight.
- **Fix:** The dialog sends the digest of the weight, members and owners from when it opened. An advance with another digest is declined.
- **Test:** `TestConfirmedAdvanceIsDeclinedIfItsBatchHasChanged`, `TestAdvanceCarriesTheDigestOfItsDialog` and `TestConfirmationCarriesTheDigestFromWhenItsDialogOpened`.
- **Cost:** None. A rollback is never declined for this.
