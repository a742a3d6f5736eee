# H26: a call waited 1 s for each silent peer

- **Found by:** A model tester.
- **Symptom:** With 20 proxies behind a cut link, a call spilled over after 16 s.
- **Cause:** Only four peers are probed regularly. The others were dialed in turn.
- **Fix:** An attempt that times out starts a probe of the whole group, which ends during the next attempt. This covers instances too.
- **Test:** `TestCallDoesNotWaitForEachSilentPeer`.
