# H74: running proxies did not steer by an applied inventory

- **Found by:** A model tester.
- **Symptom:** After `runs_at_both_sites` was applied, calls still went to the source site, and failed once that was off.
- **Cause:** The steering was compiled from the inventory of the start.
- **Fix:** It is compiled from the current one. The other uses of the first inventory read only the sites.
- **Test:** `TestARunningProxySteersByAChangedInventory`.
