# R50: the calendar showed no blocker for a declined advance

- **Found by:** A model tester.
- **Symptom:** It said "Blocked by: nothing" with a dead service, a cut link or a pause.
- **Cause:** The forecast read only the batch's stored blocker, its resources and its conflicts.
- **Fix:** It adds the pause, the link, a takeover, and the result of the advance's own capacity check for the next stage.
- **Test:** `TestCalendarNamesWhatWouldDeclineTheNextStep` in the browser, `TestTheStatusNamesTheMissingCapacityThatDeclinesTheNextStep`.
- **Cost:** Each status runs the capacity check of each batch below 100.
