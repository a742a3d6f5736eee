# H17: the agent's connections used up the clients' limits

**Found by** a model tester.

**Symptom.** Logins failed below `max_connections` and `CONNECTION LIMIT`.

**Cause.** The agent kept regular connections to every database.

**Fix.** It keeps few, and uses WAL sender slots near a limit.

**Test.** `TestClientsGetEveryConnectionOfTheirLimit` and `TestAgentDoesNotCountAgainstTheLimitOfADatabase`.

**Cost.** Those connections show in `pg_stat_replication`.
