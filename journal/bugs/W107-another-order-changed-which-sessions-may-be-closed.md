# W107: another order changed which sessions a running handoff may close

- **Found by** a model tester, by reading. It was not run on a lab.
- **Symptom.** An `evacuate --terminate-sessions` that is declined because a cutover runs would let that cutover close the sessions that should block it. A late order could also make a rollback wait for them.
- **Cause.** Each order set the gate's policy on its arrival, before it was known whether it would run.
- **Fix.** An order that overlaps another changes the policy only when its handoff starts.
- **Test.** The case "a lock that the target cannot take blocks the handoff" in `postgres_reservation_test.go`.
