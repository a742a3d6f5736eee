# D74: `evacuate` failed with many `LISTEN` sessions

- **Found by:** A model tester.
- **Symptom:** With 70 listeners on a loaded host, one of four `evacuate` commands held writes, reopened the primary and exited with 5.
- **Cause:** A standby had 300 ms to log all of them in, however many there were.
- **Fix:** A switchover adds 20 ms for each session, up to 1.5 s in all. A standby that needs longer still makes it fail, with no session closed.
- **Test:** `TestTheReservationTimeoutOfASwitchoverGrowsWithItsSessions`.
- **Cost:** With such sessions, a paused standby delays a switchover by up to 1.5 s in place of 0.3 s.
