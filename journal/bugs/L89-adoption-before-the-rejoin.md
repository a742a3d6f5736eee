# L89: an adoption before the rejoin erased the diverged writes

- **Found by:** A model tester.
- **Symptom:** The lost site's Redis replicas took a full synchronization, and its PostgreSQL replicas never rejoined.
- **Cause:** The adoption cleared the marks at both sites, so the lost site followed as if it had not diverged.
- **Fix:** The control node merges the marks of all hosts and records, and gives each site its own with the order. The lost site stays stopped until `site rejoin`. Its data cannot be the origin of an adoption before that. See [takeover-marks.md](../takeover-marks.md).
- **Test:** `TestNoOrderOfTakeoverRestoreDetachAdoptionAndFinalizationLosesAWrite`, `TestAnAdoptionTellsTheLostSiteOfItsTakeover`, `TestTheDataOfALostSiteIsAdoptedOnlyAfterItsRejoin`.
- **Cost:** The new record names no last primary, so `site open` then lists all three replicas.
