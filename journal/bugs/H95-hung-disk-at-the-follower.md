# H95: a hung disk at the follower's primary blocked handoffs and rollbacks

**Found by** a model tester.

**How it showed.** The file system of the host that takes the stream from the owner was frozen. A rollback exited with 5 and a handoff with 3, while `status` counted six healthy replicas. Nothing was lost.

**Cause.** A follower replaces its primary only if that is silent, disconnected or leaving. This one still answered queries.

**Fix.** A standby counts as disconnected and not ready once its WAL receiver or startup process has waited for the disk for 20 s without any work.

**Test.** `TestAStandbyIsNotReadyWhileItsDiskHangs`, `TestAFollowerReplacesAPrimaryWhoseDiskHangs`, `TestOnlyTheReceiverAndTheStartupProcessCountAsADiskWait`.

**Any other cause.** A standby now announces itself as disconnected, and is unhealthy, once its position has stood for 10 s while its upstream's has advanced. Being behind is not
enough: an idle primary's flush position can lie inside a record. The existing rule then replaces a follower's primary 5 s later, also among agents of cc449ca.
`TestAFollowerReplacesAPrimaryThatAnswersAndDoesNotAdvance` tests it. A reader that delays the replay for 10 s has the same effect. Redis is not covered, since its positions have no order.

**Cost.** An idle standby's processes are read from `/proc` at each poll.

**A livelock that this caused.** A model tester wrote one record of 35 MB across a link of 8 Mbit/s. The replay stood still for over 15 s, so the follower replaced its primary, and each
successor fetched the record from its start. Received bytes now count as progress while the standby has replayed every complete record. A paused replay still counts as stalled, since
the next complete record ends that state. `TestAFollowerKeepsAPrimaryWhileItReceivesOneLongRecord` tests it.
