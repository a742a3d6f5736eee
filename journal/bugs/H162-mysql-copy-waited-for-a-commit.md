# H162: a primary could not be copied while a commit waited

- **Found by:** A model tester.
- **Symptom:** After both standbys had lost their disks, the database never took a write again.
- **Cause:** A clone waits for the prepared commits, and those waited for the copy.
- **Fix:** During a copy within the site, the agent lets commits that have waited for 1 s become visible, and the barrier holds every reply until they are saved. An adopted server has clients without a barrier, so it is restarted. A restart in every case lost: an event or a direct client would begin the next waiting commit.
- **Test:** `TestAPrimaryIsCopiedWhileACommitWaitsForTheOnlyStandby`.
- **Cost:** A primary that is deposed with such a commit needs a copy.
