# Session state crossed the link in the stall

- **Found by:** A model tester.
- **Symptom:** At 100 Mbit/s, 200 sessions with 250 statements each waited for over 6 s, or were closed. With only differences sent in the hold, 78
  were still closed on the way back.
- **Cause:** The preparation ended after 10 s, whatever was left, and proxies abandoned redirects that queued for 1 s.
- **Fix:** The preparation goes on while it sends 4 MiB in 10 s, and waits for its frames to leave. A live gate is not abandoned after 1 s. In one
  run, the slowest write then took 0.95 s and no session was closed.
- **Test:** `TestAPreparationContinuesWhileItSendsMuchState`, `TestAPreparationThatHasSentLargeStatementsReportsProgress`, `TestAProxyWaitsForTheLateRedirectOfALiveGate`.
- **Cost:** Such a handoff, a rollback included, prepares for up to 90 s. What is left then still crosses in the stall.

**Not covered.** State that needs over 90 s of the link still crosses it in the stall.
