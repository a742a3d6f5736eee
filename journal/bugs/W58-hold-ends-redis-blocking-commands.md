# W58: a hold ended Redis's blocking commands

- **Found by:** A model tester.
- **Symptom:** At a hold, `WAIT` returned 0 at once for a replicated write, and `BLPOP` with timeout 0 returned nil.
- **Cause:** The drain ended each by `CLIENT UNBLOCK`, and only `XREAD` was repeated afterwards (W13, W52).
- **Fix:** One rule replaces the cases of `XREAD`. No request follows a blocking command to the server until that is answered, so `CLIENT UNBLOCK` can hit
  no other. The gate drops a timeout reply that it has caused, and repeats the command after the hold with the rest of its timeout.

| Problem | Answer |
|---|---|
| The state is captured when the hold begins, so the hold would extend the timeout | It is encoded again at the redirect. A deadline on the connection's age was rejected: a delayed first hello would end the timeout early. |
| Redis rounds a timeout in seconds down, and 0 means none | The gate adds 0.1 ms. |
| From 7.2 on, `WAIT` on a new connection covers no write, and counts every connected replica | A restored connection first runs `SPUBLISH` as the default user, which advances its offset. `PUBLISH` would reach pattern subscribers. This also covers a `WAIT` that is sent after the hold. |
| A new primary has no connected replica at first | The drain gives `WAIT` 100 ms to finish. The count at a later interruption is the least that it returns. |
| The client leaves during the hold, and the repeated command takes an element | It is not repeated. |
| A connection that cannot move | It keeps waiting through an abort, and gets `TRYAGAIN` at a handoff. |

- **Test:** `redis_resume_test.go` of the gate.
- **Cost:** A pipeline takes one round trip between the gate and the server for each blocking command. In the first version each also took a barrier: 500 took 1.5 to 2.5 s on a Redis with
  data, instead of 0.02 s. Their replies now share one for up to 20 ms. With a simulated barrier of 3 ms, 500 take 5 or 6 barriers and 0.09 s. An unsatisfiable `WAIT` lengthens a drain by up to
  100 ms. Workers on one list may wait in another order afterwards. A blocking command over 1 MiB gets an `UNBLOCKED` error.

## Subscribers

A connection with subscriptions is restored before the promotion, when `SPUBLISH` advances no offset, so its `WAIT` counted a replica that lagged. The gate now inserts the `SPUBLISH`
before that connection's first `WAIT`, `MULTI` or `MONITOR`, and drops the reply. It runs as the session's own user: switching to the default user in a pipeline would leave the client
with that user if its own password had changed. If any connection's `SPUBLISH` is refused, its next count closes it.

- **Test:** `TestRedisWaitOfAMovedSubscriberCountsOnlyReplicasWithItsWrite`, which needs Valkey or Redis 7.2 to fail, and `offset_test.go`.
