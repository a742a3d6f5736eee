# L66: a new Redis primary whose clock is ahead expires keys early

- **Found by:** A model tester.
- **Symptom:** With the standbys' clocks 120 s ahead, a handoff or a failover lost all 100 keys with `EX 60`, and a lock got a second holder.
- **Cause:** Redis replicates absolute expiry times, and nothing compares the servers' clocks.
- **Open:** No fix was tried. The preflight of a handoff could compare `TIME`. The manual now asks for synchronized clocks.
- **Test:** `TestKnownBugAPeerWithAClockOffsetPassesThePreflight` is expected to fail. It shifts only the reply to `TIME`, so it shows the missing check and not the expiry.
