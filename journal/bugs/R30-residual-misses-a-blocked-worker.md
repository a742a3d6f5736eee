# R30: `residual` missed a blocked worker

- **Found by:** A model tester, as a lead.
- **Symptom:** `residual` reported no call while a worker waited in `BLPOP` through a proxy of the source site.
- **Cause:** The relay counted only reads from the client and messages to it.
- **Fix:** Once a second, the gate sends a frame for each session that has been in flight for that second without a new request. The proxy counts it under `open streams`.
  That covers a long SQL statement and an idle transaction too.
- **Test:** `TestBlockedWorkerIsResidualTrafficUntilItsReply`, `TestABlockedWorkerBehindAnAnsweredCommandIsResidualTraffic`.
- **Cost:** One pass over the gate's sessions a second for each proxy connection, which was not measured. These counts also enter the rate of calls that cross the link.

The first fix counted in the proxy while no reply had followed the last request. The proxy does not parse requests, so the reply to an earlier command of a pipeline ended the
count, and `CLIENT REPLY OFF` made an idle connection count. It also cost four atomic writes for each round trip.

Any other frame restarts the timeout after which a proxy leaves a deposed primary, so this one is excluded from that. A gate sends it only to a proxy that has asked for it.
An agent of cc449ca sends none, so an upgraded proxy misses blocked workers until that agent is upgraded.

## Silent subscribers

A `SUBSCRIBE` or `LISTEN` session that received nothing was still missed. The gate now sends the same frame for each session that its driver calls listening. Redis's
subscriptions are tracked exactly. For PostgreSQL, the channels of the last capture are corrected by the tags `LISTEN`, `UNLISTEN` and `DISCARD ALL`. A capture after each such tag would
be exact, but would run queries in sessions that no handoff concerns. So until its next capture, a session with several channels still counts after `UNLISTEN *`, and one that listens
only through stored code does not count. [A later fix](three-findings-at-peak.md) replaced the count of `UNLISTEN`. The tests are `TestASubscriberThatReceivesNothingIsResidualTraffic` and `TestAListenerThatReceivesNothingIsResidualTraffic`.
