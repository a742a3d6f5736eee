# T29: An advance tried again after a hold of over 5 s whose result was lost

- **Found by:** A model tester, in one run.
- **Symptom:** The target site was killed at the seal, and the release stayed unsettled for over 5 s. After its refusal the advance held writes for 1.0 s more, and moved the resource.
- **Cause:** The control leader had changed, so the result was lost, and was charged only the order's budget. That budget does not bound the wait for a verdict.
- **Fix:** If the origin's record shows a refused release since such an order, and more time than its budget has passed, the advance is undone without another attempt.
  A new leader assumes that it has passed.
- **Test:** `TestNoAttemptFollowsALongRefusedReleaseWhoseResultWasLost`, in the simulation.
- **Cost:** One optional field in the migration state. The advance is also undone if that time went into the preparation, or if an evacuation followed the lost order.
