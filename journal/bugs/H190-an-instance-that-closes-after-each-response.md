# H190: calls to a healthy uWSGI got 502

- **Found by** a model tester.
- **Symptom.** 0.1 to 0.9% of the calls to a stock uWSGI failed with an unknown outcome, without any fault.
- **Cause.** It closes each connection after its response, without `Connection: close`. The pool had observed that, and still reused a connection for 5 ms, in which the close is under way.
- **Fix.** After a close within 50 ms, the pool reuses no connection until one has stayed open for that long.
- **Cost.** An instance that restarts under load gets a new connection for each call for 50 ms. A proxy's first reuse, before it has seen any close, can still fail.
- **Test.** `TestPoolReusesNoConnectionWhileAnInstanceClosesThemAtOnce`. The tester's script had no error in 8,226 calls.
