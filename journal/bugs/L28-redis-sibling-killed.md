# L28: an agent killed another Redis of its directory

- **Found by:** A model tester.
- **Symptom:** An unmanaged server in Debian's shared directory got SIGKILL when the agent stopped.
- **Cause:** Orphans were found by name and working directory.
- **Fix:** An orphan is the process that listens on the replica's address, or a child whose title has it. The adoption declines if
  a sibling may use the same append-only file.
- **Test:** `TestResetKillsAnOrphanOfAnyNameButNoOtherServerOfTheDirectory`.
- **Cost:** None.
