# R30: `residual` missed a blocked worker

- **Found by:** A model tester, as a lead.
- **Symptom:** `residual` reported no call while a worker waited in `BLPOP` through a proxy of the source site.
- **Cause:** The relay counted only reads from the client and messages to it.
- **Fix:** A session counts under `open streams` once a second while no reply has followed its last request for over a second. That covers a long SQL statement too.
- **Test:** `TestBlockedWorkerIsResidualTrafficUntilItsReply`.
- **Cost:** Four atomic writes for each round trip, and one timer a second for each active session, which were not measured. These counts also enter the rate of calls that cross the link.
  An idle connection counts too if its last request has no reply, as after `CLIENT REPLY OFF`.

**Still open.** The reply to an earlier command of the same pipeline ends the count (`TestKnownBugABlockedWorkerBehindAnAnsweredCommandIsNoResidualTraffic`). The proxy does not parse requests.
The gate knows that the command is unanswered, but any frame from it restarts the timeout after which a proxy leaves a deposed primary. A rehearsal reports such a worker.
