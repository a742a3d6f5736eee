# H116: A rollback to a dead site needed no confirmation

- **Found by:** A model tester.
- **Cause:** The hazard check read the source's instances only while the link was up.
- **Options:** Declining every rollback during a link cut would break P5, and the target cannot tell a cut from a dead site. The client can, since it calls both.
- **Fix:** The target declines while the control link is down and the source serves none of its proxies. Once either site has accepted the rollback, the client
  submits it again with `IsAcceptedElsewhere`. The source checks its own instances during a cut too. If only the source's control nodes are down, nothing is declined.
- **Cost:** In a link cut, the target lowers its weight about 1 s later, which is the time that it gives the link before it declines.
- **Test:** `TestRollbackToASourceSiteThatMayBeDeadNeedsConfirmation`, `TestSourceSiteChecksItsInstancesDuringALinkCut`.
- **Second case:** A model tester killed only the source's proxies. That is declined too, while calls enter at the target site.
