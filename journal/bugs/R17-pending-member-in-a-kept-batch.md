# R17: replanning added a pending member to a begun batch

- **Found by:** A model tester.
- **Symptom:** With a new `move_together`, `plan` exited 0 with a plan that `apply` declines.
- **Cause:** Every node that was bound to a kept batch was taken for a new one.
- **Fix:** A pending one is a conflict.
- **Test:** `TestAPendingMemberThatMustMoveWithAKeptOneIsAConflict`.
