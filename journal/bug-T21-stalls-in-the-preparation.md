# T21: sessions stalled in the preparation

- **Found by:** A model's check of each session's stall.
- **Symptom:** On saturated cores, 5 of 18 sessions waited for up to 3.1 s before the hold.
- **Cause:** The first captures on a server waited for the probe of its memory layout, with their sessions parked.
- **Fix:** The gate waits for that probe, up to 4 s, before it parks any session.
- **Test:** `TestSessionsRunWhileAPreparationWaitsForTheLayoutProbe`.
- **Cost:** None.

A cutover can also defer a session's long transactions for up to 2.5 s in each order, which the stall's budget does not count. That is open, and no fix was tried
(`TestADeferralAndAHoldWithinItsBudgetAddUp`, an expected failure).

`TestReaderDoesNotWaitBehindBlockedReplay` failed once on saturated cores: its reader had not left the read replica. The same probe was a first guess, so
a read replica starts it at its first login, and logs a reader that stays. The failure came back, and its cause is H93.
