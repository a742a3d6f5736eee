# R37: a late body is missed at a proxy that never saw its operation at the source site (open)

- **Found by** a model's reading of the fix of R33.
- **Symptom.** A proxy that starts at weight 100 times each body of unknown length only to its head. Proxies that ran during the earlier stages still count it.
- **Cause.** Only the source site's responses tell a late body from a stream, and each proxy keeps those profiles in its memory.
- **Not fixed.** Counting every such body would fail a healthy batch for a stream that lasts a few seconds. Sharing the profiles needs a new exchange between all proxies.
- **Test.** `TestKnownBugLateBodyIsMissedAtAProxyThatNeverCalledTheSourceSite`.
