# H168: a queue on the primary's path stopped writes for 10.6 s

- **Found by:** A model tester, in the fix of H127 before it was merged.
- **Symptom:** With 0.6 s of delay toward the primary's host, the failover took 10.6 s, against 1.7 s at 8fd8432b.
- **Cause:** Any primary that still received its grants got 10 s, so that slow standbys would not depose it.
- **Fix:** Only a standby whose own steps are late waits that long.
- **Test:** `TestAPrimaryWhoseOwnPathDelaysItsGrantsIsSuspected`, in the simulation. The tester's case was not rerun.
- **Cost:** None beyond the longer suspicion timeout.
