# H124: the source site's read-only address failed for good after a `batch finalize`

**Found by** a model tester, by reading which agents a proxy offers a read-only session to.

**Symptom.** The source site's proxies still led writes to the finalized database, but refused every login at its read-only address. A service of another batch that reads there
had no way back: the step cannot be undone, and a rollback of that service's batch would have broken it.

**Cause.** A proxy offered such a session only to its own site's standbys, and to the owner's primary, which accepts it only after a detach.

**Fix.** Once a resource is finalized, every proxy uses the target site's standbys. A fallback whenever no local standby serves was rejected: during a seeding it would put all reads on the link.

**Test.** `TestReadersCrossTheLinkOnlyOnceTheirResourceIsFinalized`. On a lab, a new connection failed before the fix and reached the target site's read replica after it.

**Cost.** Those reads cross the link. An open connection is closed once, with a retryable error, when its standby stops.
