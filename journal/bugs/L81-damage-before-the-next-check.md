# L81: a replica with undetected damage can win an election (partly open)

- **Found by:** A model, by reading; a second one reproduced the part on `pg_xact`.
- **Symptom:** A replica whose `pg_xact` had a zeroed page passed every check. Once promoted, it would treat those commits as aborted.
- **Cause:** The passes of [L10](L10-lost-tablespace.md) read only relations, and `pg_xact` has no checksums.
- **Fix:** Each pass begins with `pg_xact`. Every transaction before the oldest active one of a replica's last checkpoint has its final status in that replica's files. The three replicas count the commits among the
  transactions for which that holds on all. A replica is copied if it has fewer than both peers, which agree, in two reads 1 s apart.
- **Rejected:** Comparing hashes. A copy repeats a zeroed page, and two damaged replicas would then outvote the intact one.
- **Test:** `TestAPassFindsAZeroedCommitLog`, `TestOpenAndAbortedTransactionsAreNoDamageOfTheCommitLog`, on PostgreSQL 15 and 18. In a lab, a standby with 8 zeroed bytes was found 21 s after its start and copied, and no other replica was.
- **Cost:** 256 KiB for each million transactions, on the replica and one peer, in each pass. A peer of 8fd8432b gives no count, so nothing is compared with it.

**Open, and no fix is possible:** the time until the next check. Damage can follow any read, and an election cannot read 2 TB within its seconds. A zeroed page passes PostgreSQL's own checks
(`TestAPageThatIsZeroedAfterAPassGivesNoWrongAnswer`). Shorter pauses only narrow that time.

**MySQL.** InnoDB checks each page that it reads. On a stock 8.4.2, a changed byte and a zeroed leaf page each ended the server at the first read, with no wrong result, in one trial each.
So a promoted replica with such a page costs another failover.

**`pg_multixact`** has no checksums either, and a zeroed member hides a row's updater. The server only appends to it, so each pass now counts the sectors that are not zero, up to the position of the replica's last checkpoint.
A replica is copied if both peers have more, in two reads (`TestAPassFindsAZeroedSectorOfTheMultixacts`, on PostgreSQL 15 and 18). The peers are asked only about a segment with a sector of zeros. It costs one read of those files in each pass.

**Not built.** A missing segment of either fails its readers, and gives no wrong answer; a check could not tell it from a truncation that the peers have not replayed. A pass over MySQL's pages would only save the second failover.
Changed bits that are not zeros, such as an abort that has turned into a commit, need a comparison of hashes, which two copies of a damaged replica would win.
