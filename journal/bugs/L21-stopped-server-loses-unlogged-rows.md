# L21: adopting a stopped server emptied its unlogged tables

**Found by** a model tester.

**Symptom.** The rows were gone after a dry run without a warning.

**Cause.** An agent starts every server as a standby, and recovery resets unlogged relations.

**Fix.** `adopt` is declined if a cleanly stopped server has unlogged contents, with the remedy to start it first. So is one with `wal_level=minimal`, which cannot start as a standby. Other stopped servers are adopted as before.

**Test.** `TestInspectionFindsWhatACopyOrAStartAsAStandbyWouldLose`.

**Cost.** The operator starts such a server.
