# D14: `adopt` was impossible after `finalize`, and after `detach` and a restore

**Found by** a model tester.

**Symptom.** It waited for the closed site's agents, or asked for a detach that was done.

**Cause.** The closed site was inspected. No detached agent verified a restored record, and an unverified one cannot be reset.

**Fix.** `adopt` leaves the closed site out, and its record stays finalized. A detached agent verifies the record as detached if no replica manages the resource.

**Test.** `TestADetachedResourceIsAdoptedAgainAfterFinalize` covers both cases; `TestARestoredRecordCanBeResetAfterADetachedVerification`.

**Cost.** None.
