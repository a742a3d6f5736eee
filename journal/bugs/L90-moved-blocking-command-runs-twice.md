# L90: a blocking Redis command that a handoff had moved ran again after a failover

- **Found by:** A model tester.
- **Symptom:** 8 of 8 workers lost a job, and saw no close.
- **Cause:** The proxy offers a session again if a gate closes without a frame and no request was sent. An interrupted command travels in the session's state, where the proxy did not count it.
- **Fix:** The state of a Redis session that must reconnect at once counts as a request. After a silent close its outcome is unknown, and it is not offered once its client has left. No other engine's state holds a request.
- **Options that lost:** A frame from the gate before the command starts can be lost with the gate. A flag in the redirect would not protect against an agent of 8fd8432b.
- **Test:** `TestRedisBlockingCommandThatAHandoffHasMovedDoesNotRunAgainAfterALostReply`.
- **Cost:** A moved subscriber is closed in that case too, as in any failover.
