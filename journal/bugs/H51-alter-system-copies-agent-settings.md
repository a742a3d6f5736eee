# H51: `ALTER SYSTEM` put the agent's settings back into backups

**Found by** a model tester.

**Symptom.** On an adopted server that an agent had restarted, a restored backup had no `restore_command`, and its commits hung.

**Cause.** The include of H29's fix stayed after the restart. `ALTER SYSTEM` inlines it, and only an attached server was repaired.

**Fix.** Once the server has the agent's command line, the agent removes the include and restores the original lines.

**Test.** `TestAnAdoptedServerThatTheAgentHasRestartedGetsItsOwnFilesBack`.

**Cost.** None.
