# R54, C14: `onboard` gave up after one attempt

- **Found by:** The walk-through in CI (R54), and a model that read the changes to tests (C14).
- **Symptom:** `onboard` exited with 5 after the site store had stalled during its switchover. It could also succeed and leave a replica without data checksums, and its test had been changed to repeat the command.
- **Cause:** A handoff repeats an aborted attempt, but the onboarding's switchover did not. One late status of another replica ended the conversion of a standby, whose next attempt came 10 minutes later.
- **Fix:** The agent makes up to four switchovers, 5 s apart, and up to five conversions. A declined switchover is not repeated. Nor is that of `evacuate`, whose operator may prefer `--terminate-sessions`.
- **Cost:** An `onboard` that cannot succeed holds writes four times, for up to 2.5 s each.
- **Test:** `TestOnlyAnAbortedSwitchoverIsRepeated`. The adoption scenario `fenced` again requires checksums after a single `onboard`. No test forces a late status.
