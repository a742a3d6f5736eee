# L15: `adopt` killed a Redis that denies scripting

- **Found by:** A model tester.
- **Symptom:** All three servers restarted from their last snapshots, with exit 0.
- **Cause:** The first `FUNCTION` command ran after the record existed, where an error ends the server.
- **Fix:** The inspection checks the version, and each command of the agent with `ACL DRYRUN`. The first marker precedes the
  record (L16). A stopped server is recognized under any file name, and a `protected-mode` that new replicas would lack is named.
- **Test:** `TestInspectionNamesDeniedCommandsAndOtherVersions`, `TestStoppedServerWithOtherFileNamesIsNotEmpty`.
- **Cost:** The operator has to allow those commands first.

If the default user loses those commands later, the primary does not pass that rule to its replicas, so undoing it on the primary
is enough (`TestRulesThatLockOutTheAgentDoNotReachTheReplicas`).

Denying `FUNCTION` after the adoption still stopped a data Redis. The agent now allows exactly its own commands again (`TestOnlyTheAgentsCommandsAreAllowedAgain`).
That grants nothing, since a user with `ACL SETUSER` can allow itself anything. If `ACL` is denied too, the agent has no way in, and the Redis confirms nothing until
another user restores the rule.
