# W67: a returning site's proxy led to the old external resource

- **Found by:** A model, by reading.
- **Symptom:** A proxy that started before its control nodes used its saved route, so both sites could take writes.
- **Cause:** A route had no expiry.
- **Fix:** That of W73, [a lease on the routes](../external-route-lease.md). A proxy starts without one, and asks the proxies of both sites, whose takeover has the higher epoch.
- **Test:** `TestProxiesOfALostSiteThatStartBeforeItsControlNodesLeadToTheSurvivor`.
- **Cost:** None beyond the lease. A site that returns without the link is L78.
