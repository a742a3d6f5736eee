# H192 and D113: two settings of an adopted server blocked every handoff

A model tester found both with a sweep of settings, and its scripts pass now.

| | H192 | D113 |
|---|---|---|
| Setting | `wal_receiver_create_temp_slot = on` | `exit_on_error = on` |
| Symptom | Each stream ended as damaged, and one client had 6 commits a second. | Each session had "custom settings that could not be listed". |
| Cause | The agents do not parse a slot in a standby's `START_REPLICATION`. | An error ended the agent's own server process, whose memory it was probing. |
| Fix | Every replica runs without it. | The agent's connections turn it off. |
| Test | `TestNoStandbyStreamsThroughATemporarySlot` | `TestTheDefaultsOfADatabaseDoNotApplyToTheAgent` |

Neither has a cost. A server that 8fd8432b has started lacks the new argument, and is not restarted for that.
