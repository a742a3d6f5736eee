# L77, W71 and S27 are real, and stay open

A model has reproduced each in an expected-failure test, with real servers or processes where it has any. The options were weighed by reading, and none was built.

| Id | Test | Why it is open |
|---|---|---|
| L77 | `TestADirectClientOfAnAdoptedServerCancelsItsCommit` | No fix is possible before the server's first restart. PostgreSQL changes its listeners only then, and no setting keeps a cancellation from ending the wait for a standby ([W20](W20-direct-client.md)). `onboard` is that restart. Doing it at the adoption would cut off clients that have not moved to a proxy yet. |
| W71 | `TestWorkThatADaemonTakesOverEndsWithTheJob` | No fix is possible in the wrapper. The daemon's work is no descendant, and a frozen machine runs no timer. Only the receiver of the writes can refuse them, by `SITESHIFT_EPOCH` ([W19](W19-job-at-both-sites.md)). |
| S27 | `TestAProxyStoresNoPasswordOfTheInventory` | All nodes share one document, which only its owner may read. Omitting secrets needs a version of it for each node. A proxy would gain little: it needs `requirepass` to find a Sentinel's primary, and sees each client's `AUTH`. |

**S27 was examined again.** Omitting the passwords only from a proxy's stored copy would pass the test and protect nothing: the node's key is in the same directory, and fetches the whole inventory.
So the control nodes would have to withhold them. Updates are differences against one digest, which every node acknowledges, so that needs a chain of versions for each role, beside the present one for nodes of 8fd8432b. It was not built.
