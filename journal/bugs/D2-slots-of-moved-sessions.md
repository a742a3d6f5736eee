# New logins took the slots of moved sessions

- **Found by:** A model tester.
- **Symptom:** At `max_connections`, established sessions were closed and excess logins succeeded.
- **Cause:** Any login could close the prepared connection of a session that was idle at its proxy.
- **Fix:** Sessions claim theirs within 2.5 s, and a new login closes none for 3 s.
- **Test:** `TestANewLoginDoesNotTakeTheSlotOfAMovedSession`.
- **Cost:** A login to a full server waits for up to 3 s after a handoff.

## Sessions without a prepared connection

An `evacuate` chooses the successor after the seal, so nothing is prepared there, and a login could take an idle session's slot for 2.5 s.

| Option | Result |
|---|---|
| Reconnect idle sessions at once | Rejected. It only shortens the race, and they would compete with the held requests. |
| Reserve a connection for each session, as for a lock | Rejected. A thousand logins on each standby do not fit into the hold. |
| Close the newer session when a moved one finds no slot | Rejected. It still closes an established session. |
| Delay every login for 3 s | Rejected. Clients without a pool would stall on a server with free slots. |
| **Send the user and database of each session, and count** | Chosen. For 3 s, a new login waits if a limit that applies to it has no more free slots than sessions that are still expected. |

An `evacuate` sends that list with its digests. A handoff sends it during the seal without waiting, so it costs no round trip, and a list that arrives after the promotion has begun is ignored.
Logins in those 3 s share one query of the limits. `TestANewLoginDoesNotTakeTheSlotOfASessionThatMovesUnprepared` covers the limits of a role, a database and the server.
