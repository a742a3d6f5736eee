# C8: the heal of `fill_disk` missed a control node that was exiting

- **Found by:** CI, in `random/1`.
- **Symptom:** `ridge-control-1` was found exited for 90 s after its disk had been healed.
- **Cause:** The harness. etcd exits at its first failed write, and the packaged unit restarts the node. The lab has no service manager, so the heal starts a node that has exited.
  It took a node between its failed write and its exit for a running one. In that run the fault lasted 760 ms, of which the seed's schedule sleeps 743 ms, so the heal had started nothing.
  The node's log was not available. Agents and proxies do not exit on a failed write.
- **Fix:** The heal first waits until the node has exited, or has answered a linearizable read that began after the disk was freed. etcd answers none after a failed write. Any later exit still fails the scenario.
- **Test:** `serve/control_exits_after_its_disk_is_freed` holds a node between the two with a full pipe as its log. Without the fix it fails with CI's message.
