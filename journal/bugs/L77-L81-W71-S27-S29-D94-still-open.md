# L77, L81, W71, S27, S29 and D94 are real, and stay open

A model has reproduced each in an expected-failure test, with real servers or processes where it has any. The options were weighed by reading, and none was built.

| Id | Test | Why it is open |
|---|---|---|
| L77 | `TestADirectClientOfAnAdoptedServerCancelsItsCommit` | No fix is possible before the server's first restart. PostgreSQL changes its listeners only then, and no setting keeps a cancellation from ending the wait for a standby ([W20](W20-direct-client.md)). `onboard` is that restart. Doing it at the adoption would cut off clients that have not moved to a proxy yet. |
| L81 | `TestAPassFindsAZeroedCommitLog` | An election cannot read every page: a pass over 2 TB takes 33 hours at its pace, and damage can follow any pass. `pg_xact` could be compared between replicas for the transactions before their last checkpoints. That is a further detector with the same delay, and is the next thing to try. |
| W71 | `TestWorkThatADaemonTakesOverEndsWithTheJob` | No fix is possible in the wrapper. The daemon's work is no descendant, and a frozen machine runs no timer. Only the receiver of the writes can refuse them, by `SITESHIFT_EPOCH` ([W19](W19-job-at-both-sites.md)). |
| S27 | `TestAProxyStoresNoPasswordOfTheInventory` | All nodes share one document, which only its owner may read. Omitting secrets needs a version of it for each node. A proxy would gain little: it needs `requirepass` to find a Sentinel's primary, and sees each client's `AUTH`. |
| S29 | `TestALocalClientWithAPasswordUsesThePrivateAddress` | Any local process can bind any loopback address, so `pg_hba.conf` cannot tell the gate from it. A firewall rule needs root, and [private-servers.md](../private-servers.md) has the cost of a Unix socket alone. The client needs the server's password, and gains no privilege. |
| D94 | `TestARestoredBackupOfASubscriberReachesItsPublisher` | The worker reads its address from `pg_subscription`, which a backup copies. With the publisher as a fallback host, it would bypass the barrier whenever the agent is down, which is [L73](L73-terminated-apply-worker.md). |
