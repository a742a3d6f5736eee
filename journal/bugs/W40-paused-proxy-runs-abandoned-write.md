# W40: a paused proxy ran an abandoned write

- **Found by:** A model tester.
- **Symptom:** A proxy without a connection to the gate was paused for 5 s, and then ran a `SET` whose client had left.
- **Cause:** It dated the request from its own read.
- **Fix:** It asks the kernel when the bytes arrived.
- **Test:** `TestAProxyDropsAWriteThatWasAbandonedBeforeItWasRead`.
- **Cost:** None.
