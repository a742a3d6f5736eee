# L107: with `aof-load-truncated no`, an intact Redis replica counted as empty after a crash

- **Found by:** A model tester, by reading. A package test reproduced it with a real server.
- **Symptom:** The server refused its files, and the agent set them aside as damaged. A crash of a site's three servers could do that to all of them.
- **Cause:** A checksum can end inside a command. The agent cuts the log there, and relies on the load to remove the rest of that command. An adopted server's setting forbade that.
- **Fix:** A Redis that holds data runs with `aof-load-truncated yes`. The checksums already find a truncation of saved writes. A detach restores the setting.
- **Test:** `TestAChecksumThatEndsInsideACommandIsNoDamageUnderAnySetting`.
- **Cost:** None.
