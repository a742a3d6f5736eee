# T23: One cut path blocked every rollback

- **Found by:** A model tester.
- **Symptom:** A rollback exited with 5 when only a control leader could not reach the other site or the primary's agent, or the agent of either site's primary could not reach its control nodes.
- **Cause:** Only the leader follows the other site and sends orders, and only a primary records a release or a verdict. Each used its own paths alone.
- **Fix:** A leader that has no direct path goes through another control node of its site, and for an order also through one of the other site.
  An agent that has not heard its store for 10 s calls it through a local peer, which relays only for the replicas of that resource at its site.
  Replacing the cut-off primary was rejected, since a failover empties caches and unlogged tables.
- **Test:** `TestLeaderWithoutAPathToTheOtherSiteRollsBackThroughASibling`, `TestSiteWithoutAPathToAnAgentRollsBackThroughTheOtherSite`,
  `TestAPeerRelaysTheStoreCallsOfOnlyTheReplicasOfItsSite` and `TestBatchIsNotReversibleWhileAPrimaryCannotReachItsStore`.
  In `storeoutage_test.go`, `TestAPrimaryDeclinesARollbackWhileItsStoreIsDown` now requires a declined rollback: its whole store is down, so no relay can record a release.
- **Cost:** Ownership returns up to 10 s later, and `status` calls the batch not reversible although the relay works. A leader first tries each direct path to the other site, for up to 1 s each.
  Its polls of the agents are not relayed, so an analysis may stay undecided. A peer of an earlier release does not relay.

On real processes, with one PostgreSQL under writes, TCP relays stalled all traffic between one agent and the control nodes of its site, just before `batch rollback`:

| Cut-off agent | Without the relays | With them |
|---|---|---|
| The follower's primary | Exit 5 after 22.5 s | Done in 10.3 s |
| The owner's primary | Exit 5 after 23.0 s | Done in 10.6 s |
| The owner's primary, at the home site | Exit 5 after 21.2 s | Done in 10.1 s |

No write failed or was lost, and the slowest took 0.22 s.
