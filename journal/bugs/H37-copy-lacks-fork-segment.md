# H37: a copy across a fork never started if a prepared transaction was open at it

**Found by** a model tester.

**Symptom.** The replay failed with `requested WAL segment has already been removed`.

**Cause.** A copy had the segment of a fork only under the new timeline's name, and the replay reads a prepared transaction from the old one.

**Fix.** The receiver writes the old timeline's last segment too.

**Test.** `TestCopyHasTheLastSegmentOfATimelineThatEndsInItsWAL`.

**Cost.** One segment for each such fork.
