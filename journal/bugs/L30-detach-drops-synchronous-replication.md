# L30: `detach` silently dropped synchronous replication

**Found by** a model tester.

**Symptom.** After a handoff, the plain primary had an empty `synchronous_standby_names`, although its standbys met the original value.

**Cause.** Copies did not get the value, and the release cleared it without a report.

**Fix.** Copies keep it. The release clears it only until the standbys stream, and then restores it or says that none meets it. An error other than a timeout no longer clears it.

**Test.** `TestDetachRestoresOrReportsTheOriginalQuorum`.

**Cost.** A copy that the first version made does not have the value.
