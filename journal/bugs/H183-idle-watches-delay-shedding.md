# H183: idle watches delay the start of shedding (open)

- **Found by** a model tester, who tried to break the fix of H136.
- **Symptom.** A service has a capacity of 100 calls/s, and gets 7 watches a second that send their headers at once and their first byte after 8 to 40 s. In the first 5 s at 180 calls/s, 214 to 283 calls succeeded
  in three runs, against 465 and 484 before that fix. Afterwards the throughput was about 7% lower.
- **Cause, probably.** `awaitedBody` keeps such a watch open in the limiter, as a call of the same operation.
- **Not fixed,** for lack of time, and without a test. The fix of H136 stays, because a service that sends its headers first had no overload control at all before it.
