# W73: a paused proxy read from the former owner of an external resource

- **Found by:** A model tester.
- **Symptom:** After a pause of 1 s during a handoff, 20 of 20 reads were stale.
- **Cause:** The handoff went on after 600 ms without a proxy's acknowledgement, and a route had no expiry.
- **Fix, options and cost:** [A lease on the routes](../external-route-lease.md).
- **Tests:** `TestProxyThatHasMissedAHandoffSendsNothingToTheFormerOwner`, `TestProxyWithoutControlNodesFollowsTheRoutesOfOtherProxies`, `TestExternalPromotionWaitsForTheLeaseOfAProxyThatHasMissedTheHold`.
