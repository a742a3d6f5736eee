# H181: H176 remained if the former primary's server restarted before the election had ended

- **Found by:** A model tester, while checking the fix of [H176](H176-former-primary-keeps-unmarked-slot.md), with a crash of only the postmaster.
- **Cause:** That fix took a replica for a former primary until it was recorded as a standby. A start without an upstream records that too.
- **Fix:** It counts as one until an upstream has supplied a later timeline.
- **Test:** `TestAFormerPrimaryAbandonsItsUnmarkedSlotsUntilItHasALaterTimeline`, and the tester's script.
- **Cost:** None.
