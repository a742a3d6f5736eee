# H25: A hook outlived its timeout

- **Found by:** A model tester.
- **Symptom:** An advance hung on a hook that was wrapped in `timeout`.
- **Cause:** That command starts a process group of its own, which nothing signalled.
- **Fix:** A supervisor process signals every descendant (W19).
- **Test:** `TestCommandThatLeavesTheGroupIsKilledWithItsDescendants`.
- **Cost:** None.
