# H197: one long poll turns off the balancer's latency weights (open)

- **Found by** a model tester, in the fix of [H188](H188-balancer-prefers-stuck-instance.md). An instance of 400 ms got 20 to 40% of the calls instead of 1%.
- **Cause.** The fast instance is never idle, and that time counted as its latency.
- **Attempt, kept.** The time is now divided by the calls that have ended in it, and multiplied by the open ones (Little's law). That helps only while the instance gets several calls within the slow one's latency.
  At 10 calls a second, the tester's script still sent 29 to 59 of 150 to the slow instance.
- **Rejected by reading.** With the time since the last answer, a long poll that no other call follows at once also cancels the advantage, and no later call then reaches that instance to restore it.
- **H188's fix stays.** Without the weights, the balancer compares open calls alone, which slows some calls. H188 made calls fail.
- **Tests.** `TestKnownBugALongPollBesideFewCallsCancelsTheLatencyWeights`, and the case "many fast calls beside a long poll" of H188's test.
