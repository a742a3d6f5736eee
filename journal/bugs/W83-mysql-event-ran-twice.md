# W83: a one-time event ran again on the next primary

- **Found by:** A model tester.
- **Symptom:** A bonus was paid twice.
- **Cause:** The server disables an event before its last run, and does not log that.
- **Fix:** Each event's status is a property of the log. While a one-time event is due, the capture reads the statuses before each group of commits. A promotion applies them before it starts the scheduler.
- **Test:** `TestANewPrimaryHasTheUnloggedStateOfTheLastOne`.
