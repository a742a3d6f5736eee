# An independent test of the PostgreSQL fixes

A model that wrote none of these fixes read each one, and ran it in a lab of real processes on 4 cores of a loaded host, with 16 MB segments.
Unless a row names 18, the server was PostgreSQL 15. Each scenario ran once or twice. Where a writer recorded its confirmed rows, none was lost.

| Fix | Tried | Outcome |
|---|---|---|
| L74 | A damaged page on both standbys at once | Copied one after the other |
| L74 | A standby beyond the retention, with the third replica down | Backed up and copied; writes resumed after 13 s |
| H115 | 18: 1.6 GB in one statement, slow standbys, a WAL volume of 1 GB; then the primary's disk lost | No copy; 343 MB stayed free |
| H115 | A link cut over 350 MB, with two agents killed | No copy |
| H115 | A link cut, while one standby's volume has 1,950 MB and `max_wal_size` is 1,600 MB | **Regression:** it filled, and that standby stayed down. cc449ca kept 813 MB free. Repaired: 493 MB. |
| H115 | From reading: an agent that stops during an adoption | **Regression:** its slot would fill the disk. The slot is now temporary; not run. |
| L62 | 11 steps of stops, kills and handoffs, with and without the agents | No copy, no blocked election |
| L62 | `postgres --single` deletes rows on a standby, and the primary dies | That standby loses, and is left for the operator |
| L10 | 4 minutes of DDL, six index types, crashes and handoffs, with checksums at one site only | No false finding |
| L10 | A zeroed page on the primary | Switchover and copy |
| W26 | A drop just before a failover; handoffs between versions; `detach` | **Found:** `detach` left the slot's origin. Repaired. |
| W20, D62 | Direct `pgbench`, `pg_dump -j`, `pg_basebackup`, a cancel, `dblink`, a full `max_connections` | As at cc449ca, but slower in one run: 6,000 reads/s against 17,100 for one client, and a backup in 3.0 s against 0.9 s |
| W20 | Terminating all backends of a standby | **Regression:** the next direct logins failed. Repaired. |
| W20 | The upgrade steps on an onboarded cc449ca with an unlogged table | **Regression:** `onboard` exits with 5, since its switchover would empty the table. Direct access is closed all the same, and the message now says so. |
| L73 | A subscription with `disable_on_error`, through agent crashes, a restart, a failover, `evacuate` and handoffs | Complete and enabled |
| S7 | A `reject` rule, a reload, and a typo 0 to 1 s later; a missing file | Rejected from 10 ms on. With no pause the server itself can miss the rule. Nobody is locked out. |
| W32, W49, W53 | 15 and 18: 40 sessions in all, against ones that did not move | Equal, or `57P03`. **Found:** rows inserted after a move get other `ctid` values. Now a documented difference. |
| The snapshot in the hold | 100 prepared sessions at 300 commits/s, 4 handoffs | No error; stalls of 94 to 129 ms, against 54 to 135 ms at cc449ca |

Only read, or not examined: H7, H95, L7, L26, W2, W24, W44, W46, R30, D2, D54 and D57.

## Changed tests

| Tests | Verdict |
|---|---|
| Expected failures that became assertions: W20, D62, H29, S7, L10, L26, L62, L73, W26, D54, W32, W49, W53, H95 | Stricter |
| Tests of the reject rules, the private log settings and the rewind delay | Gone with their code |
| Tests of the start guard | As strict: the same manual starts, judged by the log |
| Tests that arrange unsaved commits on the private socket | As strict |
| Time constants, compared with a direct session after `DISCARD PLANS` | As strict for the new invariant. Sessions that were closed now move. |
| Thresholds without the server's memory | Stricter on values, but three inputs that moved are now closed |
| "An unchanged session needs no capture", in two tests | Weaker by design: the hold may now run one query |
| The canary in logs | Weaker by design (S23): a server may log a failing statement. Session state is still in no log. |
| The deposed primary | Stricter on replies. It no longer checks that the watchdog's stop is not counted as a crash. |
| A tablespace created after a copy (W24) | Replaced by a rejection at the agent |
| A follower beyond the retained WAL; slot lists; an old tablespace disk | Other set-up, the same assertions |
| Three Redis tests that reconnect until their stream has begun | As strict |
| The round trip from Patroni | Stricter; its writer now passes HAProxy |

## Earlier reproductions

With PostgreSQL 18 selected, 48 of 51 scripts passed, and none failed. The other three assume earlier behaviour. Those of L74 and H115 poll through a direct
connection, which now waits at the barrier; both pass with the private address. That of S14 assumes that `onboard` leaves the primary on its host; it passes with an added `evacuate`.

## The upgrade test

It now starts from cc449ca, and no phase may have a client error, since a restart keeps the sessions. A second test kills every node and server of a
half-moved lab of each release, starts the current build on those files, checks the recorded history again and rolls back, with no copy.
