# H183: idle watches delayed the start of shedding

- **Found by** a model tester, who tried to break the fix of [H136](H136-a-service-that-sends-its-headers-first.md).
- **Symptom.** A service has a capacity of 100 calls/s, and gets 7 watches a second that send their headers at once and their first byte after 8 to 40 s. In the first 5 s at 180 calls/s, 214 to 283 calls succeeded,
  against 465 and 484 before that fix.
- **Cause.** Every call stayed open for the limiter until its body began. The watches inflated the concurrency, from which the limiter derives the throughput, so the backlog did not seem to grow.
- **Fix.** A call ends at its headers, unless most recent bodies of its operation have followed their headers after 1 ms to 4 s, and after longer than the headers took. The prompt headers of a watch are no sample of the latency.
- **Result.** The tester's script had 472, 477 and 483 successes on idle cores, and 489 in its control. Two runs beside a compiler on the same three cores had 451 and 325.
  In simulation, with a third of an operation's calls being such watches, the goodput over 60 s is above 90%. It was 44% with H136's fix, and 3% before it.
- **Cost.** An operation that works after its headers is protected only after about 30 calls, and not if that work usually takes over 4 s.
- **Test.** `TestResponsesThatSendTheirHeadersFirstKeepGoodput`, which fails both if every call and if no call stays open.
