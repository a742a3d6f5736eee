# A failed read is no finding

After [L96](bugs/L96-unreadable-marker-drops-slot.md), a model went through the ignored read errors in `internal/agent`, without `redis` and `mysql`. Paths are below `postgres`, unless they begin with another package.

## The rule

A **transient** error (`EMFILE`, `ENFILE`, `ENOMEM`) says nothing about a file, and is returned. Any other error is returned too, except on the way to a repair:
there an unreadable file is damage, and refusing to go on would leave a replica with a bad disk unrepaired for good. `pgdata.SelectTransient` marks those sites.

- `files.Glob` replaces `fs.Glob`, which hides the errors of its reads.
- Several methods of `pgdata.Log` return only a boolean. An error result for each would have touched every caller, so `Log.RunChecked`, and with it `Engine.withLog`, collects their transient errors and returns one in place of the result.

## Changed

| Site | What a failed read did |
|---|---|
| `measureLog` | Reported "lost part of its log", so the standby restarted and lost its vote. It also forgot the flushed position. |
| `awaitRebuild`, `findDiscardedPosition` | Declared that the replica held no acknowledged write, just before its erasure. |
| `Log.FindEnd` | Searched without the checkpoint, and could end at a damaged record before it. |
| `findCommonTail`, `inspectData`, `HasDivergedFrom`, `describeReplica` | Skipped the comparison with the other logs, or the search for a gap. |
| `compareTails`, `readSupervisedPosition` | Took an intact replica for a second primary, or missed a real one. |
| `checkTimeline`, `checkLineage`, `isRestoredBackup` | Accepted a stray or foreign data directory. |
| `hasTimelineNote`, `recordStandby`, `recordPromotion` | Made a rightful timeline stray, at once or later. |
| `Log.isInUse`, `PrepareSegment` | Took a segment with records for a recycled one, which could be renamed, replaced or left unarchived. |
| `ReadFileChunk`, `HasPreservedWAL`, `fetchMissingWAL` | Reported WAL as absent, which causes a gap in the archive or a copy. |
| `listForkFiles` | Omitted whole databases. Their files counted as lost, or got no checksums. |
| `SummarizeAsRewritten`, `removeSegments` | Wrote an incomplete WAL summary; removed WAL that the summarizer needs. |
| `readListing`, `startStandby` | Forgot the removed relation files, so that an incomplete replica could win. |
| The stamp in `base`, `ListLostStamps`, `CheckCompleteness`, `watchTablespaces` | Took an old or lost tablespace for a current one, and could stamp it. |
| `RemoveStamps`, `checkFreeSpace` | Left stamps without a warning; missed a full disk before a copy. |
| `PreserveFilesFromRewind`, `ReadSegmentSystemID` | Let a rewind or a copy erase another server's files. |
| `RetainBacklog`, `ReleaseBacklog`, `RetainUntrackedBacklog`, `DiscardUntrackedBacklog` | Let unarchived WAL be removed. |
| `checkTimelineIsUnused` | Skipped the archive's check. |
| `findManifest`, `FinishInstallation` | Promoted with empty unlogged tables; left them unsynced. |
| `ReadIncarnation`, `ReadIncarnations` | Let the copy of a dropped slot count for a new one. |
| `sendOrigin` | Omitted the checkpoint that keeps a copy from linking to its source's tablespace. |
| `FindServer`, `StopGracefully`, `pauseArchiver`, `fence.awaitDeposition` | Took a running server or archiver for an ended one. |
| `engine.killSelected`, `engine.AwaitCommands`, `engine.ProcessID.Resume` | Left processes running or suspended, and reported success. |
| `patroni.scanLocked` | Lost the members, and could classify Patroni as another program for good. |
| `findUnportableIncludes`, `start.conf`, `findSyncedSlots`, `inspectStoppedServer`, `engine.FindManagers` | Passed an adoption's check. |

**History files.** A truncated one was already an error or another fork. An empty one was not: the replica promised its position, and its promotion would have
replaced the file with a placeholder. It now counts as stray if its management file has a fork for that timeline. Making every empty file an error lost, since all copies of an adopted server may have one.

## Harmless

| Site | Why |
|---|---|
| `refreshRules`, `restoreLateWrites` | The content of `pg_hba.conf` only detects a change, and the rules' own read returns its error. Both run again. |
| `ListCopies`, `countLinks`, `finishTablespaceDrops`, `HasOnlyMarkers`, `findManifest`'s parse, `ReattachStandby`, `findPipeHolder` | The result is the cautious one: a declined handoff, a kept file, a higher demanded position, a restart or a second holder. |
| `TrackDrops`, `NoteUntrackedBacklog`, `noteTimeline`, `removeArchivedBacklogLocked`, `listStagingDirectories` | A later call repeats it. Staged files are installed only at their sealed position. |
| `PreserveReadyFiles` | `RetainUntrackedBacklog` has linked the same files, or has failed. |
| The control file in `SetAside` | The management file has the identifier, and `CheckReplaceable` compares it. |
| `getSlotArguments`, `GetLimitArguments`, `BuildSettings`, `AddReleasedListeners` | The server rejects the result at its start, or listens on the inventory's address. |
| `inspectHost`'s programs, `archiveaccess.go`, `GetInstalledPosition`, `isZeroPage` | A false finding or warning, or an error for the client that the manual describes. |
| `ReadPIDFile`'s other callers, `ListChildren` in throttles and watches, `prewarm`, `pagecheck`'s cursor, `capacity`, `oomscore.go` | They affect only speed or a status line. |
| `readDetachedEpoch` | The other agents have the route. |

## Left

- `files.IsPresent` needs no descriptor, but takes `EIO` for absence. A flag such as that of a lost file is then missed; the same disk also holds the files that the next step reads.
- `checkFilesAfterElection` opens the primary after a failed check, and `watchRelationFiles` repeats it. Failing there would skip the promotion's remaining steps.
- `ReadLogTail` reports no tail after any error, so an adoption does not compare that log. `matchUpstreamLog` compares it before the first stream.
- `RepairPadding` finds no padding in a segment that it cannot open. `engine.listProcessesIn` still hides its error from the callers in `listening.go`, `ownedprocess.go` and `privatehost.go`.

## Tests and cost

`readfailure_test.go` runs 19 operations without a free descriptor, five with a path that fails with `ELOOP`, and three damaged history files. Without descriptors only an operation's first read fails,
so the later reads, and the rows from `checkTimelineIsUnused` on other than `findManifest`, `FindServer` and `AwaitCommands`, were checked only by reading.

While an agent lacks descriptors, its replica does not start, promise or begin a repair.
