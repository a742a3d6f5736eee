# H188: the balancer preferred an instance that had answered nothing

- **Found by** the [run with faults at full size](../where-the-time-goes.md#faults-at-full-size). For 14 s after the checkout's first cutover, a quarter of the checkouts timed out after 15 s, while
  the median took 0.4 s. Their database's host did a quarter less work than before, only one proxy limited the service, and its two downstream services had no backlog.
- **Cause.** The balancer weights two instances' open calls by their mean latency, if that differs fourfold. The mean counts only calls that have ended, and decays. Before a cutover, the target's instances
  have answered only fast calls or none. Those that answered a held checkout first then had a mean of 0.4 to 1.4 s, and the slower ones still 20 ms, so the slower ones won every comparison until they had
  20 to 70 times as many calls. A checkout queues 30 times for its pool, so at twice its share a slow instance never ends one. Four such instances of 30 get a quarter of the calls.
  The proxies' counts for each instance were not kept, so the step from the code to that run is an inference. A second run at full size was too overloaded to confirm the fix. [T36](T36-a-limit-outlasted-its-overload.md) had dismissed full pools because such an instance "would have lost every comparison".
- **Fix.** The time that an instance's open calls would need, at its rate since it last had none, cancels its advantage. It is never a disadvantage, or one long poll would send all calls to the other instances.
  The time since the last answer was not used, because each fast call of another operation resets it. The whole time since it last had no open call caused [H197](H197-long-poll-cancels-latency-weights.md).
- **Cost.** Two more atomic operations for each call. An instance with a long poll that gets few other calls from a proxy competes there by open calls alone.
- **Test.** `TestAnUpstreamWhoseCallsDoNotEndIsNotTakenForFast`.
