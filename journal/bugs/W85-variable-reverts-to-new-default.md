# W85: a variable that equalled the old default took the new one

**Found by** a model tester. A session lost its isolation level and time zone.

**Cause.** The state had only what differed from the old server's defaults.

**Fix.** `variables.txt` classifies each of the 167 session variables. The state has what differs from a fixed reference, and the restore sets and verifies all that move.

**Options that lost.** Sending every value costs about 5 KB for each session. Tracking assignments misses a session that relies on the default of its login.

**Test.** `variables outlast a change of the defaults`, `each variable has a class`, `a state of the previous release is restored`.

**Cost.** New fields in the state, which 8fd8432b ignores. New `settings` no longer reach open sessions, as after `SET GLOBAL`.
