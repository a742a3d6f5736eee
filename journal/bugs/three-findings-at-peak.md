# Three findings at peak load

All three were found by a model tester, once or by reading. Each was reproduced before its fix.

## A queued request was closed when a hold began

- **Cause:** One timestamp served the meter, the queue and the hold's timeout. An expensive query may wait in the admission queue for longer than 4.8 s.
- **Fix:** The time in the queue is kept apart, and follows the session to the next gate, which orders and measures the request by the sum.
- **Test:** `TestTheWaitInTheQueueDoesNotCountTowardTheHoldTimeout`.
- **Cost:** Such a request can wait for its time in the queue and a whole hold. Through a proxy of cc449ca, the next gate's measure omits the time in the queue.

## `evacuate` hung

- **Cause:** The switchover's marker waited for a majority that could no longer form, since a failover had deposed its primary. Only the command's timeout of 10 minutes ended that.
- **Reproduction:** Suspending both WAL receivers was not enough, since the command then ended after about 20 s. Killing the primary during that wait left it hanging for the 90 s that the test waited.
- **Fix:** The preparation is canceled once the record names another epoch or primary, and the marker has a timeout of 30 s.
- **Test:** `TestAnEvacuationEndsOnceAFailoverHasDeposedItsPrimary`. That this was also the cause of the first sighting is not proven.

## `LISTEN a; UNLISTEN b` hid a listener

- **Cause:** The gate counted command tags, which name no channel and do not show a rollback.
- **Fix:** After an `UNLISTEN` in a listening session, the gate's next sweep asks `pg_listening_channels()` in that session. Names from the SQL would have needed the savepoints too.
- **Test:** `TestAListenerIsResidualTrafficUntilItsLastChannelHasEnded`.
- **Cost:** At most one query a second in such a session. A pool that resets its connections with `UNLISTEN *` and never listens gets none. A `LISTEN` in stored code still counts only from the next capture.
