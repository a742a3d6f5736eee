# W74: a handoff changed text under a lossy `client_encoding`

**Found by** a model tester. With SJIS, a temporary row `¥1200` became `1200`.

**Cause.** State was read and restored as text in the client's encoding, and that conversion is not reversible. The text of a `tsquery` also omits the grouping of its operands.

**Fix.** Temporary tables and cursors are read and restored in the server's encoding. The switch is the first of the state's commands, so an agent of 8fd8432b runs it too.
Settings and channels stay in the client's encoding, since the gate compares them with the client's bytes. The server checks that each survives the conversion, and otherwise the session is named and closed.
A table with a `tsquery` whose binary form changes through text blocks the handoff.

**Test.** `TestAHandoffChangesNoTextOfASessionWithAnotherEncoding`.

**Cost.** One more query for the capture of a session whose encoding differs from the server's.
