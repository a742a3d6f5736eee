# H13: `verify` kept its lock while a standby was silent

**Found by** a model tester.

**Symptom.** With one agent paused, a schema change waited behind `verify`, and every write behind the schema change.

**Cause.** The primary's lock was released only after every standby had answered.

**Fix.** The primary's scan no longer waits for the standbys once a session asks for the lock, and the primary rolls back first.

**Test.** `TestASilentStandbyDoesNotDelayASchemaChange`.

**Cost.** The silent standby's own replay can wait for its reader.
