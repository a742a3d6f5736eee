# S32: a moved session became a new role of the same name

**Found by** a model tester.

**Cause.** The next server's login used the name in the startup packet, and a wrong password counted as a changed one.

**Fix.** The session's state holds the OIDs of its role and database. They come with the defaults, which are read before and after each login, so they add no round trip. The capture compares them, so that
a dry run names the session, and so does each later login. A role that `SET ROLE` or `SET SESSION AUTHORIZATION` has assumed, and that was renamed or dropped since, closes the session too.
Such a role is not compared between the capture and the restore, where the server itself requires the membership.

**Test.** `TestAMovedSessionNeverBecomesAnotherRoleOrDatabase`.

**Cost.** One optional field in the session state. A session that logged in through an agent of 8fd8432b gets its OIDs at its first move.
