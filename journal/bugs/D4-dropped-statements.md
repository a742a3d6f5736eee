# Prepared statements were dropped

- **Found by:** A model tester.
- **Symptom:** Statements that resolve only under `SET LOCAL` failed with `26000` after a cutover.
- **Cause:** The restore closed each statement that it could not parse between transactions.
- **Fix:** They are prepared at their next use; see [session-state.md](../session-state.md).
- **Test:** `TestGeneratedSessionsGetTheAnswersOfDirectOnesOrAnAnnouncedClose`.
- **Cost:** One local round trip at that use.
