# T21: sessions stalled in the preparation

- **Found by:** A model's check of each session's stall.
- **Symptom:** On saturated cores, 5 of 18 sessions waited for up to 3.1 s before the hold.
- **Cause:** The first captures on a server waited for the probe of its memory layout, with their sessions parked.
- **Fix:** The gate waits for that probe, up to 4 s, before it parks any session.
- **Test:** `TestSessionsRunWhileAPreparationWaitsForTheLayoutProbe`.
- **Cost:** None.

A cutover can also defer a session's long transactions for up to 2.5 s in each order, which the stall's budget does not count. That was left open at first
and is fixed below.

`TestReaderDoesNotWaitBehindBlockedReplay` failed once on saturated cores: its reader had not left the read replica. The same probe was a first guess, so
a read replica starts it at its first login, and logs a reader that stays. The failure came back, and its cause is H93.

## The deferral is charged

An order now has a total budget for deferrals and holds, which leaves 1.25 s of the 5 s for an undo. Putting the deferral inside the hold's 2.5 s was simpler, but would have
lowered the longest transactions that get a gap from 2.3 s to 1.1 s. The tests are `TestADeferralAndTheHoldsStayWithinTheTotalBudget` and
`TestDeferralsHoldsAndTheUndoShareTheStallLimit`, which replace the expected failure.

The cost is that a hold after a full deferral has 1.25 s in place of 2.5 s. An order whose result is lost is still charged 2.5 s, although it may have used 3.75 s. One more
attempt then fits the limit, and two may not.
