# L7: a logical subscriber confirmed rows that a failover lost

**Found by** a model tester.

**Symptom.** A deposed primary kept consuming a subscription, and the publisher never sent those rows to the new primary. That also happened with `synchronous_commit = on`.

**Cause.** The apply worker bypasses the gate, and by default commits without waiting for a standby. If it does wait, the postmaster's death ends that wait.

**Fix.** The primary's agent sets `synchronous_commit = on` on every subscription, twice a second, and the dry run lists that change. It suspends the workers before it kills a server.
A worker notices the postmaster's death by the end of a pipe, so beside each server with a subscription a process that outlives the agent holds that pipe open.

**Test.** `TestASubscriptionIsMadeSynchronous`, `TestAKilledSubscriberConfirmsNoUnsavedRow`, `TestASubscriberWhosePostmasterCrashesConfirmsNoUnsavedRow`.

**Cost.** Each applied transaction waits for a standby, and `detach` leaves the option on. The processes of such a server outlive a killed postmaster until an agent kills them.

**Still open.** A fault within 0.5 s of a `CREATE SUBSCRIPTION` without that option; `TestANewSubscriptionConfirmsNoUnsavedRow` expects it. The worker starts at the commit, and no
setting changes its default. Three designs were rejected by reading:

- `wal_receiver_status_interval = 0` delays the first confirmation, but a busy subscriber of a publisher without `wal_sender_timeout` would then never confirm.
- A suspended launcher starts no worker, but blocks `DROP DATABASE` and each shutdown, on every server.
- An event trigger would have to be added to each user database.
