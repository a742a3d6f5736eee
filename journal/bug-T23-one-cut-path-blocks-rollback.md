# T23: One cut path blocked every rollback while the batch counted as reversible

- **Found by:** A model tester.
- **Symptom:** A rollback exited with 5 when only a control leader could not reach the other site or the primary's agent, or that agent could not reach its control nodes.
- **Cause:** Only the leader follows the other site and sends orders. `status` did not know of an agent's path to its store.
- **Fix:** A leader that has no direct path goes through another control node of its site. An agent reports that it has not heard its store for 10 s, and the batch is then not reversible.
- **Test:** `TestLeaderWithoutAPathToTheOtherSiteRollsBackThroughASibling` and `TestBatchIsNotReversibleWhileAPrimaryCannotReachItsStore`.
- **Cost:** A leader first tries each direct path to the other site, for up to 1 s each. Its polls of the agents are not relayed, so an analysis may stay undecided.
  A primary that is cut off from its store keeps serving, and its rollback waits for that path or for a failover.
