# C1: the reader of `TestAttachedClientsFollowTheWholeMigration` completed no step

- **Found by:** CI. A model tester found the same cause as D31.
- **Symptom:** After the primary was killed, the reader at ridge made no progress for 90 s. In other runs it failed after the rollback with "not a standby of the reader's site".
- **Cause:** It did not hang. The proxy went through a list of gates that it had built when the session first connected, whose last entry was the primary of that
  time. After the cutover that was a standby at north, which admitted the session and kept it. The test tolerates errors during a failover, and so hid each wrong answer.
  The first guess, a lock behind the read replica's replay, was a real but different bug.
- **Fix:** The proxy takes each next gate from a fresh list. The test now fails at an answer from the wrong server, even during a failover.
- **Test:** `TestAReturnedReaderDoesNotMoveToAFormerPrimaryOfTheOtherSite`.
- **Repetitions,** on a host with a load average of 130 to 460: before the fix, 4 of 17 runs failed for this cause and 1 for D25. After both fixes 20 of 21 passed, and
  the other found that no standby served the reader while two restarted, which has its own entry.
