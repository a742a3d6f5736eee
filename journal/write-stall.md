# Write stall

Figures are from `bench/stall` with 10 handoffs a run, three alternating runs of each commit, on an idle 32-core virtual machine:
2,500 transactions/s on 64 connections, PostgreSQL 15.18, fsync on, 16 MB segments, 9 ms RTT.

## Roofline

After the drain (one commit, about 3 ms), the link is crossed five times before the first held write is answered: final position,
confirmation, release, and then verdict and redirected session, with the reply as a sixth. That is 27 ms. Two store writes, the
target's flush and the epoch marker add about 10 ms. So this protocol cannot go below about 40 ms; the rest is PostgreSQL's work.

| Median, ms | hold | seal | confirm | release | verdict | promote | Stall, three runs |
|---|---|---|---|---|---|---|---|
| Seal by a fast shutdown (e8cafa8) | 38 | 44 | 16 | 4 | 15 | 60 | 191, 203, 216 |
| Seal by cutting the streams (8954700) | 37 | 13 | 14 | 3 | 14 | 64 | 158, 165, 174 |

## The seal

A shutdown ends every backend, writes the dirty buffers and, with archiving, switches the segment. None of that is needed: a
commit is saved only once a standby has it, and every stream passes through the agent.

| Option | Outcome |
|---|---|
| Immediate stop | Rejected on paper: it can leave WAL that no standby has, and an abort needs crash recovery. |
| Suspend the WAL senders | Rejected on paper: any SIGCONT would ship WAL past the final position to both local standbys. |
| Cut the streams in the tunnel, and suspend the server as a courtesy | Chosen. It gains 38 ms, and an abort is a SIGCONT. |

The price is that the old primary starts with crash recovery: the cluster was healthy about 0.7 s later after each handoff. The
worst stall of a run did not improve (232 to 259 ms, against 206 to 365 ms). One handoff spent 82 ms in the seal, which is the
40 ms wait for a quiet log followed by the shutdown.

## What remains

- **Promotion, about 50 ms.** A trace shows `XLogFileCopy`: 16 MB written in 8 KB pieces, then a 14 ms fsync. PostgreSQL skips
  the copy if the old timeline ends at a segment boundary and the next file exists. Without a shutdown record, the seal can now be
  a `pg_switch_wal`. Its padding is written and synced four times in series, so the segment should first be filled to within about
  1 MB with logical messages. Not built. Forging the switch record at the target was rejected: a record of the old primary could
  then hide inside the padding, where no history check sees it.
- **Hold, 37 ms.** Nearly all is the capture of 64 sessions' state. With the server alive after the seal it could overlap the
  confirmation, or be taken before the hold and only verified.
- **Restore.** The target forks a backend for each held session during the promotion. With 1,000 connections they must be opened
  before the hold.
- **Confirm and release in one crossing** would save 9 ms, but a link cut during the seal would then strand a release.

## Against the peer

At f81f227, 12 handoffs a run: siteshift 160, 166 and 169 ms; the peer 125, 131 and 149 ms. The peer's promotion takes 37 ms where
ours takes 66, which includes the epoch marker, one crossing and the forks of the held sessions beside it. It captures no session
state, and its confirmation does not cross the link.

## Checkouts after a cutover

In one run of `bench/routing` on a busy host, the median checkout by quarter second of its start was 563, 363, 287, 166 and 160 ms
across the cutover, against about 110 ms before. That is the shape of a queue draining, and not of one slow first call. The lab uses
18 of 32 cores at 400 requests/s, so a cheaper data path should shorten it as much as warm backends would. Neither is confirmed.
