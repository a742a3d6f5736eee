# L113: after mutual takeovers, the loser's inventory replaced the survivor's

- **Found by** a model tester, who tried to break the fix of [D112](D112-inventory-after-a-takeover-by-the-source.md).
- **Symptom.** Each site took the other over and applied a change. The target site's takeover prevailed, but every node ran the source site's version 101, without the survivor's new service.
- **Cause.** A leader took any later version from the other site, and the source site numbers in steps of 100.
- **Fix.** While the target site takes the source site for lost, it accepts no version from it. Once both agree on that takeover, it stores its own content under a later number.
- **Cost.** The loser's changes are lost, like its writes. A survivor that has never had an applied version still takes the loser's. One that has been restored to an earlier version, and has lost its nodes' copies too, keeps that.
- **Test.** `TestInventoryOfTheSurvivorPrevailsAfterMutualTakeovers`, with each site as the survivor.
