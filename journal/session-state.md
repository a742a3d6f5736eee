# Session state that the server does not list, or that others can see

## Problem

Independent checks of the first release found five wrong answers with no fault injected. A cutover released an advisory lock under its
holder. Statements that resolve only under `SET LOCAL` vanished from an open connection. `SET app.user$id` was lost. A string that
ended in a backslash made the rest of a query count as code, which closed the session. And `57P03` followed a commit.

## Reading SQL

The server lists neither custom settings nor a seed, so some reading of SQL has to stay.

| Option | Result |
|---|---|
| libpg_query as WebAssembly (`wasilibs/go-pgquery`), since the build has no cgo | Its first call took 1.9 s and raised the resident size from 8 to 272 MB. A pgbench `UPDATE` took 12 to 18 µs to scan and 101 µs to parse. A client that sends constants in its text needs that for every statement, on whichever goroutine, and a handoff right after an agent's start would wait for the compilation. |
| A port of the grammar to Go (`pgplex/pgparser`, `multigres`) | The module proxy served neither, so they were not tried. |
| Close every session that has run unknown code | Closes most pools. |
| An exact lexer of our own, with libpg_query as the oracle of its test | Chosen |

Each misreading came from a fallback. The old scanner gave up on tokens after `\'` and in each window of a long text, and then took
every word for code. The lexer now follows `standard_conforming_strings` and `client_encoding` from the server's ParameterStatus
messages, and a long text is buffered whole and scanned on another goroutine. The comparison on 20,000 generated texts found one
difference, in the oracle: libpg_query does not continue a string constant across a comment.

A Bloom filter held each session's names. Generated savepoint names fill it, after which the session seems to have run every
function. It is now an exact set, from which a name goes once a later read of the catalog has found no code behind it.

Advisory locks and sequence values no longer depend on any text: one query of the lock table serves all sessions of a hold.

## Code that exists only between two reads of the catalog

| Option | Result |
|---|---|
| Compare the row counters of `pg_proc` with the versions that were read | Rejected. A process reports them late, `track_counts` turns them off, and they name no object, so every active session would close. |
| An event trigger | Rejected. It changes the adopted database. |
| Decode the catalog's rows from the WAL | Sound, but not built. It reads all WAL at all times, and needs each major version's row layout, page images and TOAST. Logical decoding omits catalogs. |
| Poll more often | Rejected. It costs every idle database, and a script still outruns it. |
| Read when a session calls an unknown name, and delay that reply | Chosen. A `DROP` that follows the reply also follows the read. It misses code that runs without a new name. |

That still lost a setting from a short-lived view, default or trigger. The only complete list is in the server process, so the gate now reads it there.

| Option | Result |
|---|---|
| Walk the server's table of settings | Rejected. It is an array in 15 and a hash table from 16 on, and neither is exported. |
| Search the heap for the description that every custom setting points to | Needs one offset. It took 4 to 5 ms a process on a loaded host, which is too slow for a hold. |
| **Search only when the number of settings has changed** | Chosen. The check takes 5 µs. |

The address of that number is found by experiment, once for each postmaster: a probe session defines 1, 8 and 31 settings, and exactly one word must follow.
Counting `pg_settings` in the same query left copies of the number, and an unsigned underflow admitted a copy of the argument. Since such code can also change a value,
a hold now reads the custom settings of every session that has some and has run a request. A seed looks like any other state of the generator, so computed SQL still closes a session.

## currval and lastval

They cannot be restored without a write to the sequence. The dry run named only sessions that had called them, so a first call closed a session unannounced, even one that
would have got an error directly too.

| Option | Result |
|---|---|
| Call `lastval()` in the capture | Logs an error for each session without a value, and costs the hold a round trip for every session |
| Follow `nextval` through the stored code | Misses C functions and short-lived code |
| **Read the pointer to the table of sequence values** | Chosen. The same probe finds it, with `DISCARD SEQUENCES`. |

Nearly every writer has that table, so the dry run lists one session for each user and application.

## Advisory locks and LISTEN

| Option | Result |
|---|---|
| Lock again when the session arrives | An idle holder arrives after its rival. |
| Open the new gate once all holders have arrived | A paused proxy would hold every write. |
| Send the states from agent to agent at the end of the drain | Chosen. It costs one round trip of the link, and only if such sessions exist. |

Locks taken before the hold would have to follow every change, and a stale one would refuse its next holder. So the preparation
takes none. The test with handoffs back to back then closed a listener whose proxy had not yet claimed the previous reservation. A
reservation now carries the digest of the state that the proxy holds, so an unclaimed one moves on with its notifications.

Carrying locks through a failover needs a write to a majority for each `pg_advisory_lock`. It was not built.

## Statements that are invalid between transactions

Recording the `SET LOCAL` and DDL that preceded each Parse would miss functions. The gate instead injects the Parse right before the
next Bind, inside the client's transaction. A stub under the same name lets `DEALLOCATE` and Close work unread. The Bind waits for
one local round trip, in which the result columns are compared with those that the client has seen. Without that wait, a
statement would run before a changed result type was noticed.

Following Parse and Describe in the messages also removed the Describe of every statement from the capture.

## Changed passwords

| Option | Result |
|---|---|
| Log in as a superuser, then `SET SESSION AUTHORIZATION` | The client could reset it. |
| `trust` for a secret loopback address | Any local user can read it from `/proc/net/tcp`. |
| The agent as a RADIUS or LDAP server | Depends on the server's build and version. |
| A `peer` rule for the agent's system user, for 3 s | Chosen. That user owns the data directory already. It hides other `local` rules for the role meanwhile. |

This made a suspicion urgent: where the server trusts the gate's address, a proxy could present a
state for any user, with no password. Signing each state needs a key that six agents share. Instead, a state counts as proof only if
an agent has sent it or its digest, and any other is checked like a login.

## Trusting the SQL in the hold

The hold read a session again only if its SQL, or code that the catalog reads had seen, could have changed it. Short-lived code could therefore set `work_mem` or
a role, or run `LISTEN` or `PREPARE`, after an early capture, and the handoff lost that.

`BenchmarkActiveSessionTransfer` has 300 prepared sessions that each call `random()` before the hold. The gate, the proxy, the clients and PostgreSQL 15 without fsync shared
3 cores of a busy host. These are the milliseconds from the hold to the last capture, in three alternating runs:

| Option | Prepared | Not prepared | Prepared, memory unreadable |
|---|---|---|---|
| cc449ca, which searched a million steps for a seed | 424, 450, 541 | 458, 482, 571 | 22, 21, 22 |
| Trust the SQL, with the new checks of the seed | 20, 23, 22 | 127, 144, 121 | 188, 263, 224 |
| List the whole state of every used session | 188, 346, 264 | 337, 490, 437 | 361, 569, 442 |
| **Compare a snapshot: the values of about 200 settings, and the session's objects** | 53, 86, 73 | 449, 546, 511 | 202, 319, 274 |

Listing everything would have removed the inference of changes, at four times the stall of the snapshot. A session without a snapshot is listed whole, so a restore now
takes one. The final code also checks the modules in the hold, and searches near states of the generator first. Three more alternating runs, with other load on the host:

| Milliseconds | Capture, cc449ca | Capture, now | Resumption, cc449ca | Resumption, now |
|---|---|---|---|---|
| Prepared | 509, 413, 551 | 97, 92, 174 | 271, 206, 269 | 225, 243, 363 |
| Not prepared | 517, 493, 671 | 136, 92, 128 | 753, 678, 1084 | 868, 627, 846 |
| Prepared, memory unreadable | 22, 21, 30 | 139, 152, 176 | 289, 200, 326 | 306, 314, 338 |
| One session with 50,000 temporary rows | 66, 51, 91 | 191, 175, 242 | 36, 29, 53 | 96, 89, 78 |
| The same, with every third row deleted | 67, 39, 75 | 137, 143, 149 | 41, 20, 41 | 429, 398, 387 |

cc449ca skipped its search for sessions that had not called `random()`. Its third row shows about what they took, so for 300 of those the capture has grown by 70 to 145 ms.

The search of SQL stays for what no state shows: the names of custom settings without the memory, `ON COMMIT` clauses, a backup, and a replication origin.

Without the memory, the agent reads the catalog after each direct transaction with DDL, before its client gets the reply. That misses DDL that bypasses the agent, runs
within a function, or is dropped by the same pipeline.
