# Sessions with LISTEN or temporary objects were closed

- **Found by:** A model tester.
- **Symptom:** A handoff closed them, and no dry run said so.
- **Cause:** That state was neither moved nor inspected.
- **Fix:** Channels and small temporary tables move. Other objects block the handoff, and the dry run names their sessions.
- **Test:** `TestAListenerReceivesEveryNotificationOnceAndInOrder`, `TestReportsNameTheSessionsThatBlockOrAreClosed`.
- **Cost:** Such an object declines a cutover.
