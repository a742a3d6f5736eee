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
| Immediate stop | Rejected, and [measured later](#against-the-peer): it can leave WAL that no standby has, and an abort needs crash recovery. |
| Suspend the WAL senders | Rejected on paper: any SIGCONT would ship WAL past the final position to both local standbys. |
| Cut the streams in the tunnel, and suspend the server as a courtesy | Chosen. It gains 38 ms, and an abort is a SIGCONT. |

The price is that the old primary starts with crash recovery: the cluster was healthy about 0.7 s later after each handoff. The
worst stall of a run did not improve (232 to 259 ms, against 206 to 365 ms). One handoff spent 82 ms in the seal, which is the
40 ms wait for a quiet log followed by the shutdown.

## The fork at a segment boundary

A promotion spent 35 ms in `XLogFileCopy`. PostgreSQL skips that if the old timeline ends at a boundary and the next file exists.

| Option | Outcome |
|---|---|
| Write a switch record at the target | Rejected on paper. A record of the old primary could hide inside the padding, or reach the archive under the same name. |
| Fill the segment with logical messages, then switch | Rejected on paper. At 20 MB/s of page images and up to 250 ms of notice, the fill overshoots. |
| `pg_switch_wal`, streamed as usual | The padding is written and synced four times in series. |
| `pg_switch_wal`, sent from the file as soon as it appears, without the padding | Chosen (77ad374). It is visible after 3 ms, and the primary is suspended before it has synced the padding. Commit records are never sent ahead of the primary's flush. |

Each change by itself, with 4 to 6 handoffs a run:

| Change | Gain |
|---|---|
| The switch | `promote` 62 to 31 ms, but the stall only 165 to 158: the forks of the held sessions had been hidden behind the copy. Half of the earlier seals had fallen back to a shutdown, and none did now. |
| Not closing backends at the seal | `seal` 17 to 7 ms |
| [Sessions transferred before the hold](session-transfer.md), with the [cheaper data path](database-path.md) | `hold` 33 to 4 ms; stall to 89 ms |
| Held transactions run while the standbys change timeline | 89 to 76 ms |
| A zero-filled first segment instead of `fallocate` | 0.7 to 0.27 ms for each flush; not visible in the stall |

With a full `pg_wal`, PostgreSQL also renames and syncs each recycled segment during the promotion. The agent renames them first.
The benchmark's logs are too short to show that.

## What failed

- **Releasing on an early confirmation** (1fc3af2 and 90a0365, removed in de1b196). The target confirmed the saved position while
  the seal ran, and the release followed the seal at once. It gained 8 ms and kept P1 and P2, since the target accepts only the final
  position. It broke P4: a one-way cut stops the stream before the switch record and also stops the refusal, so neither site is
  writable. The simulation and the lab both showed it. Carrying the record in the release would close that, and was not built.
- It seemed to work only half of the time. The cause was an older bug: when the watch showed a change before the store's answer did,
  the node took the change for rejected and made no call for 20 ms.
- **Giving the standbys the new history file during the promotion** would save about 12 ms. Rejected on paper: if the promotion then
  fails, both must restart before they can be elected, and their crash recovery has no bound.

## On separate machines

The standbys need five round trips to change their timeline. That took 17 to 24 ms with the held transactions kept back, and 48 to 55 ms beside them, on 4 cores.

| Change, with the `small` shape | Outcome |
|---|---|
| Keep the held transactions back until the marker is saved | Median 143 against 128 ms, in 6 alternating handoffs each. Not kept. |
| A scheduler slice of 100 µs for the WAL senders and receivers; for the agent too | 184 and 188 against 175 ms, in 36 alternating handoffs. Not kept. |
| Zero the padding inside the stall only in a recycled file | Kept. The zeroing costs about 3 ms at each hop; the gain is below the noise between runs. |
| Read the end of the promotion from `pg_control` | Kept. The query showed it 2 to 12 ms after the WAL senders did; not measured by itself. |

The default shape once measured 168 ms against 134 at d60c6e8. Two later comparisons did not confirm that: 205 against 260 ms on 4 cores, before these changes,
and 131 against 526 ms on 8. On one idle machine, with less noise, it is slower: 80 and 86 against 69 and 78 ms,
and then 81, 88 and 87 against 81, 79 and 80. The difference lies in `promote`, 34 against 26 ms. A zero-filled spare segment (81, 80, 85) and no limit on the
backlog (83, 87, 84) each left that phase at 32 to 35 ms, so its cause is not established. `hot-rows` did measure slower, 193 against 146 ms, and 191 ms on other hosts after the last change. Runs minutes apart differ by 35%.

The drain still grows with the catalog: it takes 65 to 85 ms with 25,000 tables. The suspect is the scan for stored code that was added since the last capture.
Looking for invalidations in the commit records would avoid it, and was not built.

## Aborts and batches

An unconfirmed seal used to wait for the arm timeout, 1.75 s. Since an abort is now a SIGCONT, a command's first attempt gives up after
180 ms, and its second takes the whole budget. The databases of one batch held writes up to 80 ms apart, and a checkout paid for
both stalls. They now wait for each other at the end of their preflight, through one agent. A dry run followed by the real order
would have needed no new call, but discards the prepared sessions.

## Against the peer

At f81f227 siteshift took 160, 166 and 169 ms and the peer 125, 131 and 149 ms, a ratio of 1.27. At fc3e8af the ratio is 0.6
([figures](earlier-measurements.md#write-stall)). Half needs about 14 ms less; the early confirmation above would have given 8.

Both other seals were then built and measured on cafe666. A clean shutdown takes 40 ms to seal and 57 to promote, since it forks
inside a segment. An immediate stop costs a handoff little, but reopening after an abort takes 406 ms, against 116 ms after a clean
shutdown and 36 ms after a pause.

Two results are unexplained: the slow writes 0.5 to 1.5 s after a handoff, and the growing backlog of a batch of 20. The shared disk
is the suspect for both, since each old primary syncs its data directory for crash recovery. A disk for each site would test that.

## Checkouts after a cutover

In one run of `bench/routing` on a busy host, the median checkout by quarter second of its start was 563, 363, 287, 166 and 160 ms
across the cutover, against about 110 ms before. That is the shape of a queue draining, and not of one slow first call. The lab uses
18 of 32 cores at 400 requests/s, so a cheaper data path should shorten it as much as warm backends would. Neither is confirmed.

## On one machine at d60c6e8

The window then ended 500 ms after the command, and all sessions shared one schedule.

[The benchmark](../bench/stall/doc.go) lists each case's command. The runs set `-handoffs` as shown, and `-interval` to 1200ms for the
first two rows, 2s for the hot database and 600ms otherwise. The first two rows ran alternately.

| Case | Handoffs | Median, ms | Worst, ms | Target | Result |
|---|---|---|---|---|---|
| Default | 3 runs of 10 | 78, 84, 76 | 82, 91, 82 | Half the peer's median; worst 250 ms | **Median missed**, at 0.6 of the peer's; worst met |
| Patroni with PgBouncer | 2 runs of 10 | 123, 132 | 222, 153 | | A third run had no result within 130 s |
| Hot database | 2 | | 274 (the other: 221) | Worst 400 ms | Too few handoffs; see the delay below |
| Long transactions | 30 | 77 | 169 | 150 ms | **Missed once**, by a first handoff that drained twice; the others took at most 90 ms |
| Batch of 1 | 10 | 82 | 87 | | |
| Batch of 20 | 10 | 10,973 | 17,435 | 1.5 times a batch of 1 | **Missed** |
| Abort after the seal | 11 | 252 | 262 | 300 ms | Met; the first write follows the abort within 48 ms |
| Rollback: routing | 15 | 18 | 49 | 500 ms | Met |
| Rollback: ownership | 15 | 597 | 620 | 3 s | Met; writes stall for 130 to 221 ms |

The abort run was interrupted at a time limit. It counted 38 failed writes, presumably those that the interrupt canceled, and its
final check did not run. `make bench` has no current figures to compare with [the baseline's](baseline.md).

**Batch of 20.** The first four handoffs stalled for 1.5 to 2.9 s, and the other six for 11 to 17 s. Their rollbacks took up to 5.4 s.
The phases in which writes are held add up to about 0.5 s, so most of the stall is a backlog, which lasted from one handoff into the next.
The cause is not established. The run has 120 servers on one disk, and 4 connections for each database.

**Delay after a handoff.** The stall counts writes until 500 ms after the command. Writes in the next second can be slower than the stall.
The cause is not established. The peer shows it too, and the old primary restarts on the new one's disk at that time.

| Each run, ms | p99 before, to Ridge | p99 after, to Ridge | p99 before, to North | p99 after, to North | Slowest write after |
|---|---|---|---|---|---|
| Default | 79, 9, 8 | 129, 176, 43 | 17, 17, 17 | 113, 123, 22 | 146, 188, 55 |
| Patroni with PgBouncer | 5, 6 | 160, 34 | 125, 19 | 104, 14 | 215, 68 |
| Hot database | 10 | **405** | 21 | 23 | |

**Roofline.** Six link crossings, the drain and four flushes take about 40 ms. The default case's median phases are 7 ms to drain,
5 to seal, 13 to confirm, 3 to release, 14 for the verdict and 29 to promote, so most of the gap is PostgreSQL's promotion.
Writes flow during the preparation, which takes 0.7 s, or 7 s for the hot database. The peer takes 3 ms to pause, 40 to shut down,
6 to confirm and 38 to promote. Its control calls do not cross the link, and it carries no session state.

| Alternative, 6 handoffs | Median, ms | Worst, ms | Two aborts, ms |
|---|---|---|---|
| Seal by a clean shutdown (the change in 5922a12) | 148 | 173 | 483, 495 |
| Seal by an immediate stop (the change in d670d9a) | 84 | 97 | 665, 667 |
| `-system logical`, which carries no DDL or sequences and fences nothing | 31 | 34 | |

## The end of a promotion

Reading it from the control file saved up to 10 ms, and was removed. A standby that refuses connections, as with over 64 open subtransactions,
still refuses them for a moment after that file has changed. The agent took that for a failure, and one site did not open within 90 s.
Most stall figures in the manual were measured with that shortcut.

## The cost of the correctness fixes

On an otherwise idle host at 2,500 writes/s, over the first five handoffs of three alternating runs each, a build shortly before 1891e65 had a median stall of 104 ms against 94 ms at cc449ca,
and a worst of 111 against 129. The hold phase went from about 10 to 22 ms. Which change caused that was not measured.

[stall-floor.md](stall-floor.md) has the cause, and continues from here.
