# D40: new clients took the slots of moved Redis sessions

- **Found by:** A model tester.
- **Symptom:** At `maxclients`, 60 of 60 idle connections failed after a handoff.
- **Cause:** They connected to the new primary only at their next request.
- **Fix:** They connect within 0.5 s. The seal replicates their number, and the next gate keeps that many slots for 1.5 s.
- **Test:** `TestRedisClientsTakeNeitherTheAgentsSlotsNorThoseOfMovedSessions`.
- **Cost:** One more function library, on a server that is over half full.
