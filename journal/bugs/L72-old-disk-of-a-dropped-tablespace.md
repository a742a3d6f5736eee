# L72: an old tablespace disk counted as intact once the upstream had dropped that tablespace

- **Found by:** A model tester.
- **Symptom:** A standby was down while a database left its tablespace, which was then dropped. It returned with an older disk for it, and after a failover clients read 10 of 100 saved rows.
- **Cause:** A replica was copied only for a tablespace that its upstream still had. The replay moved the old files, and then removed the link.
- **Fix:** A stopped replica whose stamped tablespace is old or absent is also copied if the upstream has no such tablespace.
- **Test:** `TestAnOldTablespaceDiskIsCopiedAlthoughTheUpstreamHasDroppedIt`.
- **Cost:** A standby that stops in the middle of replaying a drop, or whose retired disk is removed before it has replayed the drop, is copied too.
