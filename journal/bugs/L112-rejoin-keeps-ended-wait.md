# L112: a site rejoined with a wait that the takeover had ended

- **Found by:** A model tester.
- **Symptom:** The survivor already owned a database with `wait_for_both_sites`. The lost site rejoined while its data hosts were down. Its own takeover later reported no loss, and 1,243 of 1,247 confirmed writes were gone.
- **Cause:** A takeover ends the owner's wait, and only the follower's agent ends the wait in the follower's record. The rejoin waited only for the records of resources that had changed their owner.
- **Fix:** It also waits for each follower's record to end that wait. Until the rejoin, that site cannot take over. A finalized resource is exempt, since nobody can take it over.
- **Test:** `TestASiteRejoinsOnlyOnceItHasEndedItsWaitForBothSites`. In the tester's script the rejoin is declined, and its control passes.
- **Cost:** `site open` and `site rejoin` need the agents of such a resource too.
