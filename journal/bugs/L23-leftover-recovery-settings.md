# L23: copies obeyed leftover recovery settings

**Found by** a model tester.

**Symptom.** They pruned the WAL archive, or promoted themselves.

**Cause.** A primary ignores those settings, and its copies inherited them.

**Fix.** Every server runs with them overridden.

**Test.** `TestServersThatWereStartedByHand/restored`.

**Cost.** A running standby with a recovery target needs a restart.
