# C30: a large pipeline was closed as that of a silent proxy, under the race detector

- **Found by:** CI, in `TestRedisPipelineLargerThanAllBuffersCompletesAfterAHalfClose`. No output was kept. With 12 copies under the detector on four cores, beside four busy loops, 5 failed with "closed a transaction of a silent proxy".
- **Cause:** A heartbeat shares its connection with the sessions, so it can wait behind a stream's window of 2 MiB. Stack dumps showed the event loop copying and encrypting that window, at about 1 MB/s. The gate followed its rule of 2 s. The test depended on the host's speed.
- **Fix:** The gate takes the silence timeout from its configuration, and the fixture multiplies it by ten under the detector, for all tests of bulk data. `TestTransactionsOfAnUnreachableProxyReleaseTheirLocks` keeps 2 s there. Without the detector nothing changes.
- **Cost:** None.
- **Test:** The same 12 copies all passed.

## The same on a slow path

A relay with an unlimited buffer, at 400 kB/s, showed it without the detector: an upload of 3 MiB closed another session's transaction. What the network has buffered, no heartbeat can overtake.

- **Fix:** The gate does not count an interval in which the connection has had input. A side that gets input while a heartbeat is overdue sends a keepalive, which ends the other side's count.
  It is an empty credit, which earlier versions ignore. Other input only suspends the gate's count, since it does not show that the proxy hears the gate.
- **Cost:** Beside a proxy of an earlier version, a large reply on such a path can still close the transactions of its connection.
- **Test:** `TestATransactionContinuesWhileHeartbeatsWaitBehindDataOnASlowPath`, in which 2 MiB take 6 s in each direction.

The fixture keeps its longer timeout under the detector. There, one thread runs both ends of all tests' connections, and nothing arrives while it is behind.
Nine copies of the first test on three cores beside three busy loops passed with the timeout of 2 s, but they also did without the fix.

**`TestALargePipelineOfAWaitingClientRuns` under contention** has no other cause than its work. Under the detector, its six cases need 19 s of CPU time, of which 61% are the detector's checks of copied ranges. They share that thread,
so each ends when all do: after 10 to 12 s on three idle cores, and 29 to 30 s beside three busy loops and the other bulk tests, against a timeout of 30 s.
That run also failed `TestALargeAbandonedPipelineDoesNotStart/after_a_handoff` once: the former primary's gate was silent for 1 s, so the proxy closed the test's last session, as designed.
Such stalls fit the 5.3 s of `TestHeldRequestTimesOutAtTheGate`, which has not been repeated.

## A starved gate

One of three runs of `bench/fleet` on saturated cores closed 80 single statements as those of silent proxies. Its logs were not kept. Each proxy had one session there, so counting for each connection ([H153](H153-sessions-on-a-dead-connection.md))
differs only if a replacement connection answered sooner. Either the proxies or the gate's event loop may have stalled for 2 s. The gate now omits an interval in which input or frames wait for its own loop
(`TestAnEchoThatTheGateHasNotReadIsNoSilence`). Whether that ends these failures was not measured. A proxy that does not run for 2 s still loses its requests, as the manual says.
