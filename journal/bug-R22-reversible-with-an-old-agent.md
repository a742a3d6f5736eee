# R22: `status` shows a batch as reversible although an old agent cannot take its unlogged tables (open)

**Found by** a model tester.

**How it shows.** The owner's agents are upgraded, the other site's run d60c6e8, and an unlogged table has rows. `status` says reversible, and the rollback exits with 5 and `404 Not Found`. Nothing is lost.

**Cause.** `refreshFindings` counts the table as transferable, whatever the target's release is. With all agents upgraded, the rollback completes.

**Why it is open.** It was found too late for a tested fix, and none was tried. A replica's profile could say whether it takes those pages.

**Test.** None, since it needs an agent of that release. The tester's script showed it in 2 of 2 runs.
