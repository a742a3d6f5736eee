# H110: the adoption of a server with PostgreSQL's own failover slots stopped their consumers

- **Found by:** A model tester.
- **Symptom:** After `adopt`, a consumer of a `failover` slot received nothing. A synchronized slot on an adopted standby also blocked the rollback, and could not be dropped.
- **Cause:** `synchronized_standby_slots` named the physical slot that the adoption drops. PostgreSQL lets nobody else advance or drop a synchronized slot on a standby, and a promoted server passes that flag on to its copies.
- **Fix:** `adopt` and its dry run decline both before any change, and name the remedy. Overriding the setting was rejected: a new argument would restart every standby at an upgrade.
- **Test:** `TestInspectionDeclinesTheFailoverSlotsOfPostgreSQL`, on PostgreSQL 17 or later.
- **Cost:** The operator reloads the primary and restarts such a standby first.
