# H63: a silent gRPC instance was not ejected

- **Found by:** A model tester.
- **Symptom:** At a site with more than three proxies, one of them sent every call to a dead host until TCP gave up.
- **Cause:** Only three proxies survey a service. The others eject an instance when a dial fails, and an HTTP/2 connection needs no further dial.
- **Fix:** A proxy dials an instance that has answered none of its calls for 250 ms.
- **Test:** `TestAnUnansweredCallMakesAnInstanceWithoutHealthPathDueForAProbe`.
- **Cost:** Up to one connection a second from each calling proxy to a slow instance.

The new probe hung `TestRetryBudgetLimitsBurstThatWaitedForDeadInstance` once, on a busy host: it ejected the instance before all 600 calls had dialed. That test now suppresses probes from its start.
