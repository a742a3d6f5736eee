# R32: Restoring both stores still revived a rolled-back weight

- **Found by:** A model tester, in the fix of R21.
- **Symptom:** Weight 100 returned in 2 of 92 restores, and in 6 of 6 with the proxies paused for the first 2 s.
- **Cause:** A proxy's periodic report arrived before its snapshot stream had reconnected, so it lacked the saved weights. The site counted it as complete, and did not wait.
- **Fix:** Only a report with weights ends that wait. Its timeout of 4 s remains, so a proxy that is later counts as down (R23).
- **Test:** `TestSavedRoutingIsIncompleteUntilEveryProxyHasReportedItsWeights`.
- **Cost:** A restored site also waits those 4 s for a proxy of d60c6e8.
