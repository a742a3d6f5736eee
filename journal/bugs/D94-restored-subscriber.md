# D94: a restored backup of a subscriber connects to the agent's relay (open)

- **Found by:** A model, by reading. `TestARestoredBackupOfASubscriberReachesItsPublisher` is the expected failure.
- **Cause:** The worker reads its address from `pg_subscription`, which a backup copies. That names the relay, so that no unsaved row is confirmed ([L73](L73-terminated-apply-worker.md)).

One connection string must reach the publisher on a restored server, and must not on a managed one whose agent is down. Host lists were tried with libpq and two PostgreSQL 15 servers:

| Hosts | Result while the relay is down |
|---|---|
| The relay, the publisher | It reaches the publisher, which is L73 again. |
| The relay, the managed server's private address, the publisher | A refused login stops it, as intended. But with a user that both servers know, it logs in to the subscriber itself, and while that shuts down, it goes on to the next host. |
| The relay, a link to the managed server's Unix socket that backups omit, the publisher; with a `requirepeer` that never matches | It reaches the publisher without the link, and stops before any login with it, also while the postmaster is paused. But it reached the publisher once 34 connections had filled that socket's backlog, and once the socket's file was removed. |

By reading, `PGHOSTADDR` in the server's environment would also redirect `dblink` and `pg_cron`. A socket that the postmaster inherits and nobody accepts on would hold the worker, but an adopted server has none before its first restart.
A backup differs from its server only by what it lacks, so any such string must connect when something is absent, which a fault can cause too.
Each of these trades a manual step for a loss of rows, so none is used.
