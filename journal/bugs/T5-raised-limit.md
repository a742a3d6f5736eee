# T5: both standbys restarted at once for a raised limit

**Found by** a model tester.

**How it showed.** A handoff to a server with a higher `max_locks_per_transaction` stalled writes for 11 s.

**Cause.** Each standby restarted as soon as it had replayed the new limit, so none acknowledged commits.

**Fix.** A standby announces its restart in its status, and keeps flushing WAL until the other one is available.

**Test.** `TestTheOwnersStandbysRestartOneAtATime`, which fails if every request is granted at once.

**Cost.** While the other standby is down, the replay stands for up to 5 minutes. The restart then stalls writes.
