# R48: the dashboard omitted a takeover

- **Found by:** A model tester.
- **Symptom:** It showed no losses, counted the lost site as serving, and advised restoring the link. Once the link was back, it showed nothing of the takeover.
- **Cause:** The page never read `takeover`, and the next actions of batches and failing calls considered only the link.
- **Fix:** A banner and a table of the losses stay until the rejoin. Only the survivor serves, and neither next action names the link.
- **Test:** `TestTakeoverAndItsLossesAreShownUntilTheLostSiteHasRejoined` in the browser, `TestNoBatchNeedsTheLinkAfterATakeover`, `TestFailingCallsAfterATakeoverAreNotBlamedOnTheLink`.
- **Cost:** None.
