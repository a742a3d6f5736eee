# H43: `evacuate` left a new unlogged sequence unreadable

**Found by** a model tester.

**Symptom.** Each `nextval` failed with `bad magic number`.

**Cause.** A standby writes a new init fork only at a restartpoint, and only a handoff ran one.

**Fix.** A switchover runs them too, if there is an unlogged sequence.

**Test.** `TestANewUnloggedSequenceWorksAfterAnEvacuation`.

**Cost.** Those checkpoints, with writes flowing.
