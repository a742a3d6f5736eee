# S22: `migrate abort` lifted a pause without an approval

- **Found by:** A model tester, as a lead. A unit test reproduced it.
- **Symptom:** Bob approved an advance, and then paused the migration. Alice's `resume` was declined, but her `abort` ended the pause, and her advance ran.
- **Cause:** An abort needs no approval and ends a pause, and it kept the earlier approvals.
- **Fix:** The abort of a paused migration drops the unused approvals.
- **Test:** `TestAbortOfAPausedMigrationEndsTheUnusedApprovals`.
- **Cost:** Those commands have to be approved again.
