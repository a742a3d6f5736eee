# Independent tests of the takeover, MySQL, forwarding and the estate

A model that had not written these changes read each one, and then arranged the states that should break it. All nodes ran on three cores of a loaded host, with PostgreSQL 15, Redis 7.0
and MySQL 8.4. For the takeover and MySQL, eight clients for each resource recorded every write and read, through both sites' proxies, and the record was compared with the data afterwards. Most cases ran once.
"Repaired" means that the same script passed afterwards, and "changed" that the author's fix was not run again.

| Change | Tried | Outcome |
|---|---|---|
| `make demo` | Three cores, 4.5 minutes | No violation in 11,843 operations. The worst stall was 395 ms. |
| Calendar view | A deadline, owners, and three steps under load | It answers all three questions. **The table had a needless scroll bar;** changed. A step's latency has no error margin: a batch that checkout hardly uses showed -14 ms. |
| `batch finalize` | The freed agents off; a failover; a restore of one store and of both; detach and adoption; a new plan; `finalize` | No write was lost, and nothing returned. By reading: **an external resource had no owner after the loss of both stores, and pinned calls still went to the stopped instances.** Changed. |
| Forwarding | An empty Redis at a replica's address of the other site | **After a restart, the proxies alternated between it and the real one.** Repaired. |
| | A second primary with data at the same site, and a stop of the real one's agent | **All proxies went to it, and stayed.** Repaired at the second attempt: neither is served until one is stopped. |
| | `SENTINEL FAILOVER` | **214 of 398 confirmed writes were lost,** since the old primary stays one for 11 s. A client of Sentinel lost 19. Repaired: 18 to 26, against 18. |
| | A PostgreSQL that starts after its agent | **Logins failed until the agent's next inspection.** The author's test had hidden that by a dry run. Changed. |
| | `pg_hba.conf` for the client's real address; a restart of the agent; an inherited session while both standbys are paused | Hold |
| HTTP limiter | 7.5 times the capacity from clients that wait 60 s, beside an idle critical service | **65 to 72% of the critical service's calls got 503,** since the queue had become as long as the listener's limit. The previous build lost none. Repaired. |
| | Four times the capacity, with a timeout of 1 s | Goodput was at least 95% after the first second. |
| HTTP fast path | 17,500 calls over HTTP/1.1, HTTP/2 and gRPC with odd targets, 20 kB headers, 103, trailers and cancellations, across an advance and a rollback | Every answer was right. |
| Takeover | A link of 300 kbit/s; a dead agent and control node at the survivor; failovers just before | Only writes inside the reported window were missing. |
| | Both sites take each other over during a cut | Each resource had one owner after the link returned, and lost the other site's later writes, also with `wait_for_both_sites`. The second rejoin needs `control move`. |
| | `wait_for_both_sites` on PostgreSQL and MySQL, in three takeovers; on a cut link, a function, a procedure, `COPY`, `COMMIT AND CHAIN`, `COMMIT; BEGIN`, a repeated insert and a read | Nothing was lost, and no commit was confirmed. |
| | A restore of the survivor's store, and the lost site's return | **The lost site's weights won, and `site rejoin` was declined.** Repaired. |
| | The lost site starts with the link up | **For under a second it ran a job beside the survivor, and led to its old external server.** Repaired. |
| | A failing `site_fence`, `--stateless`, approvals, roles, `site open`, a rejoin with one agent down, a rollback, `finalize` | Hold. After `--stateless` and the link's return, a job moves without its data. |
| | `site open` of a MySQL | **Its address refused every login.** Changed. |
| MySQL | Kills of the server and of the agents during an unsaved `TRUNCATE`, `XA PREPARE` and `XA COMMIT`; `KILL` of a waiting commit; a semi-synchronous timeout | No confirmed write was lost, and no reply showed an unsaved one. |
| | A row of 20 MB, compressed and tagged transactions, partial JSON, cascades, partitions, a purge; 19 kinds of session state through a handoff | Equal, or closed as announced. `rand_seed1` and `CONNECTION_ID()` change silently. |
| | `SET PERSIST time_zone` | **The next primary silently used another zone.** Repaired: it blocks a handoff, but a failover still drops it. |
| | Overlapping inserts into a table without a primary key, then `ADD id AUTO_INCREMENT PRIMARY KEY` | **The sites gave the rows different ids.** The statement is replayed, and numbers rows in the order of insertion on the primary, but of commit on a replica. Repaired: each table gets an invisible key, which such a statement must now drop. |
| | `RESET BINARY LOGS AND GTIDS` | Writes stalled for 20 s, and none was lost. **The former primary replayed its old log over its data,** until an error stopped it. Repaired, except for the stall. That fix **declined every handoff of the first primary** for some minutes; repaired. |

By reading, before MySQL had landed: replication filters, `sql_log_bin=0` in a dump, and MEMORY and MyISAM tables would each have lost rows. All four are now refused; only the engines were tried.

Not tried: a takeover with read replicas, tablespaces, an archive or a node of cc449ca; the adoption of a stopped MySQL; forwarding at a read-only address.

## The test of a whole estate

`TestAnEstateIsAdoptedMovedRolledBackAndHandedBackUnderLoad` passed at its first run. It takes 85 to 96 s on three cores, 137 s beside six busy loops, and 283 s with every node under the race detector, which reported nothing. Its analysis judges only errors, since a saturated host
delays either site at random. Only MariaDB's client may see errors, because the handoff of an external resource closes connections: it saw two in each run.

The tester's own mistakes: pausing a standby's `mysqld` does not keep a commit from its agent's log, so four cases showed less than intended and three were repeated with paused agents. One script started an agent before its kill had taken
effect, and waited six minutes for a site without a majority.
