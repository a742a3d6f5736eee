# D87: `onboard` failed while an unlogged table had rows

- **Symptom:** `onboard` exited with 5, and the adopted primary kept its own listeners.
- **Cause:** Closing them takes a switchover, and only a handoff transferred unlogged relations.
- **Fix:** A switchover runs the same transfer to both standbys. Its last message needs the sealed position, so the state machine now chooses no successor until both have accepted it. `evacuate` gains that too.
- **Rejected:** Sending the last message before the seal, with the position of a marker. An aborted switchover would then leave a copy that a later failover could install.
- **Test:** `TestASwitchoverStartsNoElectionUnlessItsSealCheckPasses`, `TestServersThatWereStartedByHand/fenced`, `TestUnloggedRowsSurviveHandoffsInBothDirections`.
- **Cost:** The comparison of the pages adds to the stall, as in a handoff. A move away from a slow host is still declined, since the copy would read that host's disk.
