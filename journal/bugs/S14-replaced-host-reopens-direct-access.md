# S14: a replaced host reopened direct access

**Found by** a model tester.

**Symptom.** Once it was the primary, an unlisted client could write to it.

**Cause.** Only each host's own file held the state.

**Fix.** A replica without a value asks the others until one has a value or all have answered.

**Test.** `TestServersThatWereStartedByHand/stopped`.

**Cost.** One call to each peer at an agent's start, until direct access is set.
