# L10: a standby without its tablespace was promoted

**Found by** a model tester.

**How it showed.** A standby returned with an empty tablespace disk, counted as healthy and won an election. The rewind of the old primary then erased the intact files.

**Cause.** PostgreSQL starts without a tablespace's directory, and nothing looked for it.

**Fix.** A standby checks its tablespaces twice a second, and is copied if it lacks one that its upstream has. It cannot win against a complete replica.
No replica is rewound or copied from an upstream that lacks one of its tablespaces.

An old disk has that directory. After each checkpoint the agent now renames an empty directory in the tablespace, and then one in `base`. A tablespace with
an older name counts as lost. A primary that loses a tablespace is replaced.

For a single file, the agent lists the relations' files after each checkpoint, every 30 s, before a start and after an election. It looks up each one that has
disappeared in the catalog, and a file that is still there counts like a lost tablespace. Explaining a removal by the WAL was rejected: it would also
condemn a replica from which an operator has removed orphaned files.

**Test.** `TestARemovedFileIsLostOnlyIfTheCatalogStillHasIt`; "lost relation file" and "lost tablespace" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`; `TestADefectiveDiskNeitherWinsNorBlocksAnElection`;
`TestATablespaceIsLostIfItPredatesTheLastCheckpointOrWasCreatedAgain`.

**Cost.** A full copy, also for a tablespace that held only temporary files.
The listings cost time in proportion to the number of files, once in each failover.

## Damage inside a file

That left damage inside a file, and a lost file that a running replay creates again before the next listing. Sizes are no evidence, since a power loss or a `VACUUM` shortens files too.
Nor are inode numbers: on ext4, 19 of 20 files that were created again got their old one.

**Fix.**

- The listing holds a hash of each file's `name_to_handle_at`. A changed handle counts as a removal, unless its directory's changed too, as after a move to another disk.
- Package `pagecheck` reads every main fork with `O_DIRECT`, verifies the checksums, and compares a 13-byte digest of each page with one peer's, and with the second's after a difference. A copy's source does the same for
  each chunk that has a page without a valid checksum. A finding marks the replica like a lost file. A marked primary runs a switchover.
- Every 30 s, and after each election, the ends of the files that are new or have shrunk are compared in the same way, so a truncation does not wait for a pass.
- A copy from the other site gets checksums as it arrives, so the whole target site has them. After `pg_rewind`, the control file gets the replica's own setting back.

**Options and wrong guesses.**

| Option | Result |
|---|---|
| `pg_checksums` on each stopped standby | Not built. At 2 TB it leaves a site with two replicas for hours, three times, and adoption promises no restart. Mixed settings at the adopted site would also make its own `pg_rewind` corrupt a replica after a detach. The comparison of tuples covers those replicas. |
| No rewind between the two settings | Unnecessary. Only the control file is wrong after it, and a copy would cost 2 TB. |
| `verify` in a loop | It holds a snapshot for the whole database, and reads through the buffers. |
| Compare LSNs only | By reading, a hint's full-page image and `heap_xlog_visible` can set a page's LSN on a standby and not on its primary. It would also miss changed bytes. |
| Read a failed page twice | Not enough. After a crash or a copy, a torn page stays on disk until a restartpoint writes the buffer that the replay has restored. The page must outlast a checkpoint. |
| Both peers must contradict a zeroed page | The first version. In the lab, a copy then spread the page, because its receiver is one of the two peers. One peer with older tuples now suffices for a page inside the file. |
| Kill a damaged primary | With one standby being copied, the election would block on the primary's unsaved tail. A switchover first brings the standby to the end of the log. |

**Test.** `internal/agent/postgres/pagecheck`, with and without checksums; `TestACopyGetsValidChecksumsFromAServerWithoutThem`; "zeroed page" and "rewind without checksums" in the lab test above.

**Cost.** Three runs each, with three PostgreSQL 15 servers on one ext4 disk of a busy host, 4 cores, and the peer called within the process:

| Work | With checksums | Without |
|---|---|---|
| CPU time of a pass over 220 MB, for both replicas | 0.34 to 0.44 s | 0.21 to 0.34 s |
| Time added to the source's reads for a copy of 180 MB | 0.05 to 0.06 s | 0.52 to 0.62 s, so at most about 300 MB/s |

A search for false findings ran 570 passes on PostgreSQL 15 and 18, with and without checksums and with 1 MB of buffers, beside upserts, row locks, deletes, `VACUUM`, `CLUSTER` and `REINDEX CONCURRENTLY`. It had none.
In the lab under `pgbench` at 200 transactions a second, one changed byte on each site's primary was found by the first pass, and both were copied within 30 s. None of 11,932 transactions failed.

Passes share 16 MiB/s on each agent, which is 3% of a core, and twice that in reads. One over 2 TB therefore takes 33 hours, and resumes after a restart. The pause after a pass is 100 times its duration, up to 12 hours.
The first pass follows 20 s after the agent's start, or 3 minutes for a new copy, which its source has just checked. That delay cut the reads in a minimal lab's first 30 s from 610 to 102 MB.

**Not covered.** The time until the next pass, in which a damaged replica can win an election; a later pass replaces it, unless the page has been written since. Without checksums: the content of other indexes than B-trees,
and changed tuples while only one peer answers. A file that is cut short on two replicas. Files other than relations, such as `pg_xact`, and databases that accept no connection.

**What remains of that.** With data checksums, a changed page fails its reads, so it cannot be changed further, and the next pass finds it and moves the primary. Nothing is lost or answered wrongly. Whole pages that are zeroed
or reverted pass their checksums, which no fix can cover. Without checksums, changed bytes are served until the next pass, and a write to that page can spread them.

## Checksums for the adopted site

So the first row of the table was built after all. Once direct access is closed, a standby without checksums stops and gets them. `onboard` waits for that up to 4 GiB, and then moves the primary, which follows as a standby.
A larger standby begins 10 minutes later, and a repeated `onboard` moves the primary once both standbys are done.

- `Node.CanBeAbsent` allows one standby of a site at a time, and only while both other replicas are healthy. Any fault, restart, handoff or planned move ends the attempt, and the next one begins again from the first file.
- The agent writes the checksums itself. `pg_checksums` needs a clean shutdown, is not paced, and as an orphan could overwrite pages of a server that the next agent has started. The control file changes last.
- `detach` switches the setting off again, because stock `pg_rewind` would declare checksums for a replica that has none.

| Option, by reading | Obstacle |
|---|---|
| Pause the replay, and convert under a running standby, which keeps acknowledging | If it has the longest log at a failover, it must first replay the whole pause. |
| Declare checksums at once, with `ignore_checksum_failure`, and convert online | Each unconverted page warns its readers and counts in `checksum_failures`, also after a promotion. |
| Convert in short slices | A running server writes pages without checksums, so a busy database never finishes. |

**Test.** `TestAStandbyIsAbsentOnlyWhileItsSiteCanDoWithoutIt`, `TestAStandbyReturnsNoValueThatItsDiskHasChanged`, `TestServersThatWereStartedByHand/fenced`.

**Cost.** Each replica is stopped once, for one read and one write of its data. It ends its direct connections. If the other standby or the primary fails meanwhile, writes wait until it has fetched the WAL that it has missed, as during a copy.
In one run on a busy host, `onboard` converted three replicas of 93 MB and moved the primary in 16 s, with a longest write of 0.34 s. No large database was converted, and no test waits the 10 minutes. With that delay cut to 5 s, a handoff alone converted the two standbys of the old site, but not its new primary, which the rollback then promoted.

The agent of the other standby, and then the primary's, was killed during an attempt, in three runs. The next write succeeded after 1.1 to 1.5 s. Those runs found two defects: a promoted standby keeps
announcing `Disconnected`, which forbade every later attempt, and `onboard` waited 10 minutes for a standby that had been promoted.

**What no fix can cover** is a replica until it has been converted. PostgreSQL 15 to 18 verify a page only by its checksum, and can enable those only while stopped, after rewriting every page. Any other check runs beside the reads, and so leaves a time
between two of its passes. A standby therefore has none for at least that rewrite. A site's primary has none until it has given up its role. That part is a policy, not a necessity: siteshift does not move a primary
for this unasked, since adoption promises no restart, and a move cuts off the direct clients. A model tester has checked this argument. Until then the server is as its owner has run it.
