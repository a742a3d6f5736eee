# H32: A store without a quorum needs every control node (open)

- **Found by:** A model tester.
- **Symptom:** With one node down and the others restarted, nothing fails over or rolls back. It was found in the manual.
- **Cause:** A write may be on the missing node and on one whose disk has since been replaced by an old copy. Two restarted nodes cannot rule that out.
- **Fix:** None exists while one old disk must be survived. Start the missing node, or a replacement with an empty disk.
- **Test:** `TestKnownBugTwoRestartedNodesFormNoQuorumWithoutTheThird`.

## Why no fix exists

Take nodes A, B and C, of which C stays down, and two histories:

1. All three stop. A and B start again.
2. B stops, and A's disk is copied. A and C acknowledge a write, and stop. A gets the copy back. A and B start again.

A and B have the same bytes in both, so any rule that forms a quorum in the first loses the write in the second. It makes no difference if B was only paused or cut off.
`TestWriteOnOneRemainingDiskSurvives` runs the second history, and the test above the first.

A marker of a clean stop is copied with the disk. The agents and the other site know most writes, but learn of one only after it is acknowledged, and that write may be
a release or an acceptance. Acknowledging only what all three nodes have would stop the store whenever one is down. So the operator decides: a replacement with an
empty disk states that the missing disk is the one that is lost.
