# H194: a site store never recovered if the check of a disk took over 2 s (narrowed)

- **Found by:** `TestNodesRejoinAndRecoverAfterASnapshot`, which C19 lists as flaky. It failed 2 of 2 runs under the race detector, on two cores beside other work.
- **Symptom:** After all control nodes had restarted, the coordinator logged "is needed and does not answer" for nodes that were running, and no quorum formed.
- **Cause:** Before a recovery, each node reads its whole log and database file. That call had the 2 s of every call between the nodes. Each retry started another read beside the unfinished ones.
  A large store, or a cold or slow disk after a power loss, would do the same.
- **Fix:** The timeout of that call doubles each time it expires, up to 2 minutes, and is reset once there is a leader. The recovery's safety rests on run ids and tickets, not on time.
- **Cost:** None if the check takes under 2 s.
- **Test:** `TestTheCoordinatorStartsANodeWhoseDiskCheckOutlastsACall`. The original test then passed its one run on two cores beside three busy loops.
- **Left, by reading:** The started voters must find each other within 4 s, and compare their content within 4 s more. Those limits also end the attempts with a corrupt disk, so they were not raised. No test has exceeded them.
