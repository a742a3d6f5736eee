# D106: pooled connections are dead after a rehearsal (refuted)

- **Found by:** A model tester, once.
- **Symptom:** The rollback after a rehearsal failed three checkouts at the source site.
- **Tried:** Nine rounds in two labs moved the sample estate, rehearsed, and rolled every batch back under traffic: five after the rehearsal's end with the checked load, and four during it with only page views, two of those with the control at ridge.
  Eight had no error. The other, at a rate that three cores could not serve, failed 12 checkouts because its rollback closed sessions in a statement, as it may; the errors that were printed came from the target site.
- **Verdict:** A rehearsal closes the source site's database connections, as the manual says. A pool that does not test an idle connection fails once for each, as after any restart of a server. The manual now says so.
- **Rejected:** Closing a connection only at its next use. An idle holder of an advisory lock would then pass the rehearsal, and fail after the finalization, which cannot be undone.
