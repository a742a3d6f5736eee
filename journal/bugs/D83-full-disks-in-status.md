# D83: `status` missed a primary's full disk, and called a proxy with one down

- **Cause:** only standbys checked their disks, for elections. A proxy that could not save a routing version sent no report at all, so that it would not acknowledge it.
- **Fix:** every replica's status has the elections' disk check. The proxy reports the version that it has saved, with the error. One problem, `DiskFull`, names both.
- **Rejected:** counting that proxy as pending, like any reachable one with an old version. Every advance would then be undone after 8 s, whereas before it went on with a warning.
- **Tests:** the proxy's report, its summary and the diagnosis. No test fills a real disk.

With it went the rest of D81. A resource is "replication unknown" from the moment that the control nodes lose the link, and a replica without a blocker is no longer said to be catching up.
