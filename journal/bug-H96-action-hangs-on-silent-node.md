# H96: `evacuate` and `detach` never end if a node falls silent (open)

- **Found by:** A model tester.
- **Symptom:** With the control nodes or the primary's agent paused during the command, it still waited after 60 s, where the manual promises exit code 5 after 25 s. By reading, `adopt` and `onboard` do the same.
- **Cause:** These actions can take any time, so `CallWithoutTimeout` and the control node's call to the agent have no deadline. Neither checks that the called node still answers.
- **Fix:** None has been tried. Each could poll its node beside the call, and detach after 25 s of silence. The command can be interrupted and repeated.
- **Test:** `TestKnownBugAnActionNeverEndsIfItsControlNodeFallsSilent`, for the control node's case.
