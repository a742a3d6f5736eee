# H118: a standby whose WAL receiver could not start counted as healthy

**Found by** a model tester.

**How it showed.** After a package upgrade, running standbys could not load the new `libpqwalreceiver.so`. `status` counted six healthy replicas, and a rollback never ended.

**Cause.** The agent reported a stream before the receiver had connected, and then waited for it without a timeout.

**Fix.** `postgres/receiver.go` restarts a standby that has replayed its whole log and opens no connection for 5 s, or whose startup process stays suspended. The next stream is
reported only once a receiver has connected. A replay that stands still for another reason ends the attempt after 30 s, without a restart, which would not cure a
hung disk and would undo an operator's pause. Activity is no signal here: the startup process retries every 5 ms, and so looks busy.

A connected receiver that sends nothing for 10 s ends its stream. `wal_receiver_timeout` applies only once streaming has begun, so a receiver whose login went to an upstream
connection that had died meanwhile had no timeout of its own. That may explain streams that once stayed stopped for 90 s after a one-way link cut. It was not reproduced.
A replay that terminates each new receiver on a damaged tail hung one test run in the same wait.

**Test.** `TestAStandbyWhoseWALReceiverDoesNotConnectIsRestarted`. In the tester's script, all three standbys restarted and the rollback succeeded.

**Cost.** One timer a second for each standby, and a read of `/proc` while it has WAL that it has not replayed.
