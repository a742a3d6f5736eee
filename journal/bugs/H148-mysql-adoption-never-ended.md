# H148: some settings passed the dry run, and no copy started

- **Found by:** A model tester.
- **Symptom:** A named time zone, a password policy or `max_allowed_packet = 1M` made the adoption wait for good.
- **Cause:** The empty recipient of a clone has no zone tables. The agent's password had one special character. A clone needs packets of 2 MiB on both servers.
- **Fix:** The recipient overrides what an empty server cannot have, the password has 48 characters of each class, and the donor raises its limit until the files flow. A directory that a host lacks gets a fallback. A scratch server in the dry run was not built: it would only refuse these servers.
- **Test:** `TestACopyOfAServerWithUnusualOptionsServesAndKeepsItsTimeZoneAndCertificate`.
