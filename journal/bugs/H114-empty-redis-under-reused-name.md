# H114: an empty data Redis under a reused name never opens

- **Found by:** A model tester.
- **Symptom:** A Redis is detached and removed, and an empty one is added under its name. `adopt` does not end, and `detach` and the removal are declined. Nothing is lost.
- **Cause:** An empty replica may win only the election of the first epoch, and the name keeps its used epochs.
- **Rejected:** Dropping that condition would leave only the record's last primary to tell a new Redis from one whose site has lost its disks and its store.
- **Fix:** Only an adoption resets a detached record, and a reset record differs from a lost or restored one by its used epochs. If no replica has data, the record that
  replaces it names its own epoch as one that an empty replica may win.
- **Test:** `TestAnEmptyRedisOpensUnderAReusedNameButNotAfterALostSite`.
