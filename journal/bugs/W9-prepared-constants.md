# Constants of prepared statements changed

- **Found by:** A model tester.
- **Symptom:** A prepared date, timestamp and string had other values after a handoff.
- **Cause:** The restore parsed every statement under the session's latest settings.
- **Fix:** Each statement carries the five reported settings of its Parse, and is parsed under them after the promotion. Where they cannot be applied
  its use fails with `0A000`, and where they are ambiguous the session is named and closed.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, the constants cases.
- **Cost:** About 40 bytes a statement, and a Parse in the stall for each affected one.

The server reports no setting that is assigned and reset within one round trip, as by `SET LOCAL`. The gate therefore also follows the assignments in the
SQL. A setting is ambiguous for a statement that follows one in its round trip, and for a `PREPARE` in a function, if the session has changed one. That closes some sessions which could have moved.

Stored code can assign the setting for one transaction too, in the round trip of a Parse and of that transaction's end. The gate learns what stored code does only at
a capture, when the order is gone. It therefore marks each statement that follows a command other than `BEGIN` or `PREPARE` in its round trip. A marked statement is ambiguous
if the session can reach code that assigns such a setting. A `set_config` for one transaction with a computed name counts as such an assignment.
