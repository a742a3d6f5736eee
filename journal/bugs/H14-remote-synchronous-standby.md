# H14: `adopt` stopped all commits until a copy had ended

**Found by** a model tester.

**Symptom.** The primary's only synchronous standby was at the other site.

**Cause.** The standby left its direct stream, and only standbys of the primary's site acknowledge through the agents.

**Fix.** The plan is declined, with two remedies.

**Test.** `TestASynchronousPrimaryNeedsAStandbyAtItsOwnSite`.

**Cost.** The operator starts a local standby, or clears the setting.
