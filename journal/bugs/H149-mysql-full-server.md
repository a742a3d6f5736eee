# H149: at `max_connections`, a cutover aborted and a rollback closed idle sessions

- **Found by:** A model tester.
- **Symptom:** The capture of the sessions failed with "Too many connections".
- **Cause:** The agent's pools connected at their first use, when the clients had taken every connection.
- **Fix:** Both pools are opened fully at a server's start and when an agent attaches to it, and a primary's are refilled every second. The administrative interface lost: an adopted server cannot get one without a restart.
- **Test:** `TestTheAgentHasItsConnectionsOnAServerThatAdmitsNoMore`.
- **Cost:** Eight connections of each server.
