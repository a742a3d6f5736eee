# W87: the hosts' time zones and the accounts' plugins were not checked

- **Found by:** A model tester.
- **Symptom:** Rows were stamped 5 hours off after a handoff, and an account with `sha256_password` could not log in.
- **Cause:** `time_zone = SYSTEM` is the host's zone, and the dry run read neither.
- **Fix:** The option file keeps the adopted process's zone, by name and by rule, and each server gets it as `TZ`. The gate supports `sha256_password`, and `mysql_account_login` names the accounts that it cannot serve. A check of the hosts lost: it would add a requirement.
- **Test:** `TestACopyOfAServerWithUnusualOptionsServesAndKeepsItsTimeZoneAndCertificate`.
- **Cost:** A resource that was adopted earlier has no stored zone.
