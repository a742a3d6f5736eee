# T59: a rollback never closed the sessions whose state could not arrive

- **Found by:** A model, by reading. It was not reproduced in a lab.
- **Symptom:** A rollback would repeat without limit, although it should close such sessions after 90 s.
- **Cause:** It closed them only if the same order had sent another session. An earlier order or the background rounds had usually sent all the small ones.
- **Fix:** Any session with a connection at the current target counts. A target that confirms none is [replaced](../preparation-tail.md#another-replica) if another replica is faster.
- **Test:** `TestARollbackClosesOnlyTheSessionsWhoseStateHasNotArrived`.
- **Left:** If no replica confirms any session, the rollback still repeats, since that says nothing about their state.
