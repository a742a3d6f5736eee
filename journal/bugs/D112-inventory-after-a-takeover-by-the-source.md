# D112: no inventory change could be applied after the source site had taken over

- **Found by** a model tester.
- **Symptom.** The dry run passed, and `inventory apply` said that no control node answers. Nobody could change an instance or replace a host at the only site.
- **Cause.** Only the target site numbered versions, even when it was lost.
- **Fix.** From its takeover until the rejoin, the source site numbers them, in steps of 100. The step keeps its versions apart from, and above, those that the lost site has stored without passing them on.
- **Cost.** Such a version of the lost site is replaced at its return. Mutual takeovers needed [a further fix](L113-the-losing-site-replaced-the-inventory.md).
- **Test.** `TestSourceSiteNumbersInventoryVersionsWhileTheTargetSiteIsTakenOver`. The tester's script, extended by the return and the rejoin, applied versions 101, 201 and 202 to every running node.
