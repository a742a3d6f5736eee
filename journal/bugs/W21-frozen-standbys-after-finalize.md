# W21: north's standbys answered with frozen data after `finalize`

**Found by** a model tester.

**Symptom.** Direct readers saw no later write.

**Cause.** Replication ended, and the servers kept running.

**Fix.** They stop, and keep their data.

**Test.** `TestNorthIsRehearsedThenFinalizedAndSwitchedOff`.

**Cost.** Their readers must move first.
