# L92: a script's write under `redis.set_repl` was confirmed and then lost

- **Found by:** A model tester.
- **Symptom:** The key was gone after a handoff.
- **Cause:** The barrier waits for the replication offset, which such a write does not advance. With `REPL_REPLICA` it was missing from the primary's own file instead.
- **Fix:** The prefix of Lua code has a `set_repl` that checks its argument and then restores `REPL_ALL`. Code gets the prefix if it names `set_repl` or `_G`, or uses the table `redis` other than by a plain field.
- **Options that lost:** Rejecting the script breaks those that only spare the replicas their temporary keys. The server's count of changes shows such a write only while there is no other.
- **Test:** `TestLuaCodeCannotKeepAWriteFromTheReplicas`.
- **Cost:** Temporary keys are replicated.
- **Limits:** A script that was loaded directly and is called by its digest (D93); see [L102](L102-set-repl-outside-the-prefix.md). Redis does not replicate the delivery count of a repeated read of a pending stream entry.
