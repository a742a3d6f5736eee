# L66: a new Redis primary whose clock is ahead expires keys early

- **Found by:** A model tester.
- **Symptom:** With the standbys' clocks 120 s ahead, a handoff or a failover lost all 100 keys with `EX 60`, and a lock got a second holder.
- **Cause:** Redis replicates absolute expiry times, and nothing compared the servers' clocks.
- **Fix:** A handoff to the target site and `evacuate` compare each possible successor's `TIME` with the primary's before and after the call,
  and are declined if that proves an offset over 500 ms in either direction. Both were seen to be declined with real servers 120 s ahead.
- **Test:** `TestAPeerWithAClockOffsetFailsThePreflight`, `TestARedisClockOffsetDeclinesACutoverAndAnEvacuationButNoRollback`.
- **Cost:** Such hosts need synchronized clocks or the waiver `redis_clock_offset`. An agent of release d60c6e8 sends no time, and passes.

**Still open.** A failover and a rollback cannot be declined (`TestKnownBugAPromotionIgnoresAClockOffset`, which shifts only the reply to `TIME`).
The attempt was to move the expiry times on the standby before its promotion. On Redis 7.0, 120 s ahead and with `replica-read-only no`,
`DBSIZE` counted the key, but `SCAN`, `KEYS` and `PEXPIRETIME` did not show it, and `EXPIRE` deleted it.
