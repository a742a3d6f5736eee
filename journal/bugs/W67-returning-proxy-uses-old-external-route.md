# W67: a proxy of a returning site led to the old external resource

- **Found by:** A model, by reading the takeover.
- **Symptom:** A proxy that started before its control nodes used its saved route, so both sites could take writes.
- **Cause:** A saved route needed no confirmation.
- **Fix:** A proxy starts without [a lease](../external-route-lease.md). It gets one from a control node, from a proxy of the other site, whose newer route it takes, or from a sibling that has had one since its own start.
- **Option that lost:** Waiting for a control node would stop the resource at every restart of a proxy during an outage of the store.
- **Test:** `TestRestartedProxiesOfASiteDoNotConfirmEachOthersSavedRoutes`.
- **Cost:** If all proxies of a site restart while its control nodes and the link are down, external resources wait for one of those.
