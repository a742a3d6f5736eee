# Constants of prepared statements changed

- **Found by:** A model tester.
- **Symptom:** A prepared date, timestamp and string had other values after a handoff.
- **Cause:** The restore parsed every statement under the session's latest settings.
- **Fix:** Each statement carries the five reported settings of its Parse, and is parsed under them after the promotion. Where they cannot be applied
  its use fails with `0A000`, and where they are ambiguous the session is named and closed.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, the constants cases.
- **Cost:** About 40 bytes a statement, and a Parse in the stall for each affected one.

The server reports no setting that is assigned and reset within one round trip, as by `SET LOCAL`. The gate therefore also follows the assignments in the
SQL. A setting is ambiguous for a statement that follows one in its round trip, and for a `PREPARE` in a function. That closes some sessions which could have moved.

**Open.** Stored code can assign the setting for one transaction, in the round trip of a Parse and of that transaction's end (an expected failure in the same test).
The gate learns what stored code does only at a capture, when the order is gone. Taking every earlier command for such code would close each driver that sends
`BEGIN` with its first statement. A direct session gets the same changed constant whenever the server analyzes the statement again.
