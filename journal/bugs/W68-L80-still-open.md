# W68 and L80 are real, and stay open

A model found each by reading, and another examined them again.

**W68: a dropped slot returns after a failover.** The agent holds the replies of the clients that it relays, direct ones too. For a client that bypasses it no fix is possible:
PostgreSQL logs no drop, so if the host fails just after the reply, the survivors have the same bytes as without the drop. `TestASlotThatIsDroppedWithoutTheAgentJustBeforeAFailover` shows that.
The other trigger needs locked origins, a standby that misses the order for 0.5 s, and a failover to it before the lock ends. Waiting for that standby would block `DROP SUBSCRIPTION` while it is down. No fix was tried.

**L80: an incremental backup of a converted standby does not combine with a backup of its primary without checksums.** `TestAnIncrementalBackupOfAConvertedStandbyCombinesWithOneOfItsPrimary` shows it on PostgreSQL 18.
`pg_combinebackup` warns that only some backups have checksums, and advises to disable them in its output. The standby cannot know where the earlier backup came from,
so every range of WAL would need a summary like that of D88. By reading, one that ends in the future stops PostgreSQL's summarizer, and one that is renewed leaves a gap after each renewal.
Turning `summarize_wal` off would break the chains that use only that standby, which work today.
