# L86: a restore erased all three replicas of the owner

- **Found by:** A model tester.
- **Symptom:** After a takeover, its rejoin and a new adoption, the restore of an older backup emptied every data directory of the owning site.
- **Cause:** The adoption cleared `SetAsideEpoch`, and the restored record supplied the mark that demands setting the data aside. The directory of the first rejoin existed, which was taken for an interrupted call, so nothing was kept.
- **Fix:** Each of the three is repaired. An adoption keeps the marks and `SetAsideEpoch`, a restored record's marks are ignored, and the host stores the destination before it uses it, so an existing directory is never reused. See [takeover-marks.md](../takeover-marks.md).
- **Test:** `TestNoOrderOfTakeoverRestoreDetachAdoptionAndFinalizationLosesAWrite`, `TestDataIsNeverSetAsideIntoTheDirectoryOfAnEarlierCopy`.
- **Cost:** One more write of the management file in a rejoin. An adoption after a takeover is declined until the resource's agents are upgraded.
