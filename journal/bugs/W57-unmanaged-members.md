# W57: `finalize` ignored members that had never moved

- **Found by:** A model tester.
- **Fix:** Each member of the plan that is no service, resource or job of the inventory needs `--moved NAME`. So does each such node under `planning.pinned`, which is in no
  batch and had the same gap, and a member that a job merely follows. They do not block `rehearse`, which is how an operator finds out.
- **Test:** `TestFinalizeNeedsTheNameOfEachUnmanagedMember`.
