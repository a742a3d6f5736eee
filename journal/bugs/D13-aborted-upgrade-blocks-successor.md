# D13: no successor started after an aborted upgrade

- **Found by:** A model tester.
- **Symptom:** It exited with "address already in use".
- **Cause:** The first successor had replaced the only name of the running proxy's handover socket.
- **Fix:** A successor links that socket under a second name first, which also works for a predecessor of the first release.
- **Test:** `TestSuccessorStartsAfterAbortedUpgrades`.
