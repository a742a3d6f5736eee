# D62: a direct commit that the agent terminates is visible before it is saved

**Found by** a model tester.

**How it shows.** The primary's two peers are paused, and a direct client's commit waits. After 10 s the agent closes direct access and terminates that client. In a lab, one of the
`allowed_direct_clients` read 0 rows before that and 1 afterwards. The writer got no confirmation, and a client of a proxy got no answer.

No saved write is lost. The allowed client does read an unsaved write, as it does after a cancelled commit (W20).

**Cause.** PostgreSQL commits locally before it waits for a standby, and a termination ends that wait.

**Why it stayed open.** Two changes were rejected by reading, and neither was run. Sparing a waiting commit lets its client cancel it and get a confirmation, which a failover loses.
Terminating the allowed clients too would stop monitoring and backups during the outage.

**Fix.** [Private servers](../private-servers.md): the allowed client's read waits for the barrier (`TestADirectClientSeesNeitherUnsavedNorStaleData`).
