# Rewriting pg_hba.conf locked out everyone

- **Found by:** A model tester.
- **Symptom:** The file was empty for 2 s, and no login worked afterwards.
- **Cause:** The agent's reject rules made the empty file valid, and it reloaded the server. Replacing the file also cut off a writer's remaining
  output.
- **Fix:** A file without entries is neither edited nor applied. An edit waits until a read lease shows that the file has no writer.
- **Test:** `TestEditsOfTheRuleFile`.
- **Cost:** Direct access is closed again only once the writer has finished.

A writer that arrived while the agent synced its replacement still lost its output. The agent now keeps the lease, exchanges the two files, and exchanges them
back if the lease was broken or another file had taken the name (`TestAWriterThatArrivesDuringAReplacementLosesNoOutput`).

**What that left.** A file system without leases does not show an idle writer, and no call shows one between its lookup of the name and its break of the lease.

**Since then.** A [private server](../private-servers.md) loads a copy, so the agent does not write the file. That left the temporary `peer` line at a server with its own listeners, for a moved session whose password has changed.

The replaced file now keeps a hard link for a minute, with a hash of its content in the name. If the content changes, the agent's next check renames it back, unless the current file is newer
(`TestAWriterThatNoLeaseShows`). The link outlasts a crash of the agent. Writing in place was rejected: a power loss could tear the file, and the agent may own only its directory.
