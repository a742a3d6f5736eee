# L31: a restart skipped logged transactions

- **Found by:** A model tester.
- **Symptom:** 18,000 of 200,000 keys remained if the default user had no key permission.
- **Cause:** The agent applied the users while the server was loading, and Redis replays a `MULTI` as the default user.
- **Fix:** The configuration is applied after the load. An error in the replay ends the server (L17).
- **Test:** `TestLoggedTransactionsAreReplayedWhateverTheDefaultUserMayDo`.
- **Cost:** With such a default user in an `aclfile` under `settings`, a restarted server cannot load its file, and needs a copy.
