# A changed column type went unnoticed

- **Found by:** A model tester.
- **Symptom:** After `ALTER COLUMN TYPE` committed in the drain, pgJDBC read 12345 as 0.
- **Cause:** A column checksum of zero skipped the comparison. A lock timeout caused one, and after that was fixed, so did `SET client_encoding`.
- **Fix:** The checksum is that of the description which the client received, for the unnamed statement too. It ignores the bytes that depend on the
  encoding, so it is never reset.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, the result type cases.
- **Cost:** A renamed column goes unnoticed if the names differ only after a character outside ASCII.

A statement that its client never described still returned the new type. The gate now sends a Describe of its own after each Parse, which costs
the server one more message. The tester's script gives no verdict, because the cutover now waits for its `ALTER`.
Changed to commit during that wait, it passes: the statement failed with `0A000` after each of three handoffs.
