# L87: an old backup revived a finished takeover

- **Found by:** A model tester.
- **Symptom:** With the link up, the restored follower became the owner, and 118 of 2,690 confirmed writes were lost.
- **Cause:** An adoption had cleared the mark of the rejoin, so the backup's declaration of the loss stood alone. A site with that declaration does not ask the other.
- **Fix:** The marks outlast an adoption, and those of a restored record are ignored. A site that answers as a later owner overrules the declaration. A takeover in a migration state that no intact store has verified takes no further resource. See [takeover-marks.md](../takeover-marks.md).
- **Test:** `TestNoOrderOfTakeoverRestoreDetachAdoptionAndFinalizationLosesAWrite`, `TestARestoredTakeoverThatNoHostKnowsDecidesNothingDuringALinkCut`, `TestATakeoverInTwoRestoredStoresTakesNoResource`.
- **Cost:** After the loss of both stores, a takeover that had not reached every record must be repeated.
