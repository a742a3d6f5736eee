# H28: `adopt` hung on a linked certificate or key

**Found by** a model tester.

**Symptom.** No copy could start, after a clean dry run.

**Cause.** A copy omits symbolic links, and the inspection assumed that it carries every file in the data directory.

**Fix.** The inspection names the link and the absolute path to use instead, which is then checked on every host.

**Test.** `TestInspectionFindsWhatACopyOrAStartAsAStandbyWouldLose`.

**Cost.** The operator changes the setting.
