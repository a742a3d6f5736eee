# H62: clients locked out the standbys

- **Found by:** A model tester.
- **Symptom:** At `maxclients`, a data Redis stopped answering after its standbys had reconnected. Another tester reached it through a handoff (H73).
- **Cause:** A replication stream is an ordinary connection, and waiting clients took its slot.
- **Fix:** The gate leaves 10 slots free.
- **Test:** `TestRedisClientsTakeNeitherTheAgentsSlotsNorThoseOfMovedSessions`.
- **Cost:** Those slots. Direct clients can still take them.
