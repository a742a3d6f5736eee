# H96: `evacuate` and `detach` never ended if a node fell silent

- **Found by:** A model tester.
- **Symptom:** With the control nodes or the primary's agent paused during the command, it still waited after 60 s, where the manual promises exit code 5 after 25 s. By reading, `adopt` and `onboard` did the same.
- **Cause:** These actions can take any time, so `CallWithoutTimeout` and the control node's call to the agent had no deadline. Neither checked that the called node still answered.
- **Fix:** Both probe their node every 2.5 s beside the call, and end it once no probe has been answered for 25 s. A late answer counts, so an overloaded node is not abandoned. The command exits with 5.
  `adopt` checks each agent's error for that: the code of joined errors is that of the first, so an unreachable agent hid a silent one.
- **Test:** `TestASilentAgentMakesTheOutcomeUnknownBesideAnUnreachableOne`, `TestAnActionEndsIfItsControlNodeFallsSilent`, `TestAnActionEndsIfItsAgentFallsSilent` and `TestAnActionOutlastsTheSilenceTimeoutWhileItsControlNodeAnswersLate`.
- **Cost:** The probes. A node that resumes may still complete the action.
