# H32: A store without a quorum needs every control node (open)

- **Found by:** A model tester.
- **Symptom:** With one node down and the others restarted, nothing fails over or rolls back. It was found in the manual.
- **Cause:** A write may be on the missing node and on one whose disk has since been replaced by an old copy. Two restarted nodes cannot rule that out.
- **Fix:** None without giving up that safety: the two nodes see the same disks whether or not that write was made. Start the missing node, or a replacement with an empty disk.
- **Test:** `TestKnownBugTwoRestartedNodesFormNoQuorumWithoutTheThird`.
