# L11: `adopt` promoted a stale stopped standby

**Found by** a model tester.

**Symptom.** With the primary's disk unmounted, the standby became the primary, and the real one was rewound later.

**Cause.** The inspection did not tell a stopped standby from a stopped primary.

**Fix.** It reports the signal files, and such a plan is declined like one with a running standby.

**Test.** `TestAStoppedStandbyIsNotPromoted`, `TestInspectionFindsWhatACopyOrAStartAsAStandbyWouldLose`.

**Cost.** None.
