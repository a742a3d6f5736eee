# L20: a graceful agent restart moved the primary unchecked

**Found by** a model tester.

**Symptom.** Unlogged tables and caches were emptied, and logical slots stranded.

**Cause.** A stopping agent stopped its primaries.

**Fix.** It leaves them running, and its next run resumes them in the same epoch.

**Test.** `TestAgentRestartsKeepPrimariesWithTheirDataAndClients`.

**Cost.** A host's maintenance needs `evacuate` first.
