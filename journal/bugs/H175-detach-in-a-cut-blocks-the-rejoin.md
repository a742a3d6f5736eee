# H175: a site that had detached a resource during the cut could never rejoin

- **Found by:** A model tester.
- **Symptom:** North detached a resource while the link was cut, and ridge then took over. `site rejoin north` was declined every time, for all resources, because north had "not recorded the takeover".
- **Cause:** The rejoin waited for the lost site's record of each resource. A detached replica runs no node, and so records nothing.
- **Fix:** It waits for no detached record. That wait keeps a diverged replica from following, and a detached one follows only after an adoption, which gives it the marks ([L89](L89-adoption-before-the-rejoin.md)).
  The result warns of the servers that siteshift no longer manages, and says how to adopt them again.
- **Rejected:** Declining until that adoption. It would keep every other resource without a second site meanwhile.
- **Test:** `TestASiteRejoinsAlthoughItHasDetachedAResourceDuringTheCut`. With the tester's script and the advised steps, the resource had six healthy replicas again, rolled back, and lacked none of 1,128 confirmed writes.
- **Cost:** None.
