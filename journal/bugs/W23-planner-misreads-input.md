# W23: the planner misread its input

- **Found by:** A model tester.
- **Symptom:** 30 sequential calls with millisecond start times counted as parallel, and two Redis servers in Zipkin spans became one node. Decimal commas, missing sizes, declared routes, store spans and the link's bandwidth were misread or ignored.
- **Cause:** Calls were ordered with a tolerance of 2 microseconds, and the address of a `remoteEndpoint` was not read.
- **Fix:** If all siblings start at whole milliseconds, a call that can have followed the previous one is taken to have done so. That overestimates short parallel calls, which is the safer error. The address is used only with a generic name such as `redis`, so that named stores keep their nodes. The other inputs are errors or are reported.
- **Test:** `TestCallsWithMillisecondStartsAreSequentialIfTheyCanBe`, `TestZipkinStoresWithAGenericNameDifferByAddress`.
