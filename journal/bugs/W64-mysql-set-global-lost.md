# W64, W91: a change of the primary dropped `SET GLOBAL` and disabled new events

- **Found by:** A model tester.
- **Symptom:** A failover, a rollback, `onboard` and `evacuate` changed the time zone back. A former primary could return with a value that had been undone.
- **Cause:** Only a handoff checked the finding, and nothing carried the values.
- **Fix:** Changed global variables and the events' statuses are properties of the log. A promotion applies them, and undoes the server's own earlier changes. Blocking `evacuate` lost: it is the step that applies new `settings`.
- **Test:** `TestANewPrimaryHasTheUnloggedStateOfTheLastOne`.
