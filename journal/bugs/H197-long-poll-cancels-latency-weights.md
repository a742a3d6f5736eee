# H197: one long poll turned off the balancer's latency weights

- **Found by** a model tester, in the first fix of [H188](H188-balancer-prefers-stuck-instance.md). An instance of 400 ms got 20% of the calls instead of 1%.
- **Cause.** The fast instance was never idle, and that time counted as its latency.
- **Fix.** It is divided by the calls that have ended in it, and multiplied by the open ones (Little's law).
- **Test.** The case "many fast calls beside a long poll" of `TestAnUpstreamWhoseCallsDoNotEndIsNotTakenForFast`.
