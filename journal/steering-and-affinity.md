# Steering and owner affinity

## Problem

At 5% and 20% the databases are still at the source site. A checkout makes 30 sequential queries, so running it at the
target costs 30 round trips of 9 ms. The same happens in reverse to a checkout that runs at the old owner when the handoff
ends. Sessions must also not flap between sites, and no retry may repeat a write.

## Decisions

**One bucket for each session, carried in baggage.** XXH64 of the session key modulo 100, compared with the weight. Over
50,000 keys the shares are within one point of 5 and 20. A random choice for each request was not tried, since it flaps by
construction. Only the sending proxy steers: if the receiving proxy steered again, two proxies with different routes
could bounce a call between them.

**Affinity reads the live route table**, which gate redirects update before the control plane does.

**Hold new pinned calls across a handoff.** The options for the signal:

| Signal | Result |
|---|---|
| None | Measured below. |
| From the control node, before it orders the handoff | Not built: calls would also wait through the preflight checkpoint and the catch-up. |
| From the gate, when it holds | Not built: it does nothing for calls that are already open. |
| From the gate, up to 60 ms before it holds, ended early by acknowledgements | Chosen. |

Small lab, 100 requests/s, 8 handoffs of the checkout batch for each variant, 9 ms RTT, no client error in either. The 32
cores were shared with other labs at a load average of 130 to 170, so a checkout took about 200 ms and a stall 250 to 560 ms.

| | No notice | Notice |
|---|---|---|
| Checkouts that arrived during the stall and ran at the old owner | 29 of 52 | 0 of 60 |
| Slowest checkout of each handoff | 895 to 1,296 ms | 605 to 1,143 ms |

The first row is the gain. The last row is within the noise of that machine; an earlier pair of runs at 150 requests/s gave
1,064 to 1,988 ms against 697 to 1,257 ms, but its baselines differed by a factor of 1.8. A later pair, at a load average
of 59 without the notice and 103 with it, gave 17 of 34 against 0 of 39 at the old owner, slowest checkouts of 331 to 760 ms
(median 621) against 282 to 607 ms (median 472), and write stalls of 155 to 198 ms against 181 to 279 ms. Whether the longer
stalls come from the load or from the notice is not settled.

**Hold for every resource of the batch.** `bench/routing` showed checkouts that were still caught. No call is pinned to `payments-db`, so
its gate had no watcher and held at once, 80 to 110 ms before that of `orders-db`. A checkout stopped at its payment, outlasted the 60 ms
notice, and made its last transaction across the link. Proxies now watch every gate of the batch. Listing each operation's stores in the
plan would hold fewer calls, but a batch's handoffs are concurrent anyway, so it was not built.

**Start the drain timeout after the notice.** The notice was first raised to 100 ms within the first drain timeout of 150 ms. On a loaded
host, where a checkout took 170 ms, the four handoffs whose logs were read each failed their first attempt and held writes twice. The
notice now has its own 250 ms, which is about what 30 crossings cost.

With both changes, 0 checkouts finished across the link in 40 handoffs, against 136 in 18 without a hold. The slowest checkout exceeded the
stall plus the earlier p99 by a median of 68 ms, against 415 ms without a hold. Before the two changes, two runs gave 150 and 161 ms. The
changes were not measured separately, and the host's load varied by more than the goal of 27 ms.

That goal cannot be met by holding alone while a checkout takes longer than 3 RTT. A call that arrives just after the notice waits for the
open calls, then for the stall, and then runs. Waiting for a moment with no open call would avoid the first term, but needs all proxies to
agree on that moment, and at peak load there is none.

**The p99 right after the cutover.** The benchmark's state at 100% starts when the command returns, about 80 ms after the gate opens. In the
histories that were read, its slowest checkouts started within about 200 ms of the opening, and ended together with the released ones; later ones were back at
the normal latency. They made no extra crossing. The guess was the application's pool at the new site, which starts with 2 connections.
Raising it to 16 did not help (a median excess of 183 ms in 18 handoffs, on a noisier host). An idle connection gets its server process only at
its next request, so the backends are new either way. The median after a rollback was 6 to 34 ms higher in all five runs, for a reason not yet known.

**An own HTTP/1.1 pool on `http.ClientConn`.** `http.Transport` resends a GET, or a bodiless request with an
`Idempotency-Key`, when a reused connection fails after the request was written (`shouldRetryRequest`), and has no switch for it.
Without that resend, an upstream's idle timeout races with the next request. The pool therefore reuses a connection for only
1 s, or for half of an idle timeout that it has observed.

**HTTP/2 between the sites.** One warm connection spares each burst a handshake across the link, pings find a cut path, and
GOAWAY makes a peer's restart safe. The connection window is 1 GiB, so that stalled uploads cannot block other calls.

**Descriptor passing instead of `SO_REUSEPORT`.** Closing one of several `SO_REUSEPORT` sockets resets the connections in its
accept queue. Shared descriptors have one queue.

## What failed

- A new proxy first delayed all its listeners until it had a snapshot. The other site then ejected it and spilled over
  during a restart. Only the listeners that steer wait now.
- A successful dial was taken as proof of a path. A relay accepts connections for a dead peer, so calls were written and
  could not be sent elsewhere. The dial now waits for the peer's first HTTP/2 frame.
- With nowhere to spill, a call was written to the connection of a path that was already ejected, and failed with 502 (outcome
  unknown) when the ping timed out. An ejected path is now probed first, so such a call gets 503.
- Closing database sessions at a transaction boundary is safe but not invisible. Restarting one proxy at each site under 100
  requests/s and 800 probes/s gave 40 client errors in 10,823 operations: pgx's pool does not check a connection that was
  used in the last second. The gate now redirects those sessions, and the proxy passes each client's descriptor and
  state to the new process.

## The backlog after a cutover, statement by statement

Temporary logs timed each statement, login and pool wait of every checkout.

| Suspect | Finding |
|---|---|
| Hot rows | Not a cause: the slow checkouts belonged to different sessions, and all their statements slowed alike. |
| Handoffs of one batch at different times | The gates held 45 to 77 ms apart, and a checkout paid for both stalls. The holds are now aligned. |
| Waiting for the open calls | 45 to 100 ms from the notice to the hold, on a busy host |
| New connections | 20 to 40 ms each, in three pools in series, and then 12 statements to prepare on each |
| The lab's CPU | Of 16 cores, the agents took 5.2, PostgreSQL 3.9, the services 2.9, the proxies 1.8 and the link 0.8. Over 60% was in the kernel. Tracing was minor. |
| Run queues | On the idle host, with 14 of 32 cores in use, threads still waited 0.7 s for each second that they ran. A burst therefore slows every statement. |

`GOMAXPROCS=4` for every process saved 13% of the CPU, and took the median from 79 to 65 ms. With 1, the median was 70 ms but the p99 after the
cutover 613 ms. Only the services are now limited to 4, so that the product is measured with its defaults.

One run each on the idle host, with 6 handoffs and about 320 checkouts in a state:

| Variant | Added p99 at 100% | Slowest checkout beyond stall and p99: median, worst |
|---|---|---|
| Shorter stall, prepared sessions and a cheaper data path only | 26 ms | 66, 121 ms |
| New logins take the unclaimed prepared server processes, and are challenged during the promotion | 7 ms | 56, 114 ms |
| Held calls also start in order, at twice their arrival rate | 6 ms | 52, 84 ms |

Three further runs of the last variant gave 15 to 31 ms, medians of 48 to 67 ms and a worst case of 158 ms, so these differences are within
the noise. In the logs, a login on a prepared process mostly took 4 to 7 ms for its server connection, against 8 to 18 ms on a new one.

Waiting for a moment with no open call was calculated and not built. At 80 checkouts/s of 65 ms, one comes every 2.3 s, which is longer than an
armed target waits.

New logins no longer take prepared processes (built in 2ff2e4c and 9c92ca9). A review found five ways in which such a login differed from a fresh
one, among them a revoked role and a revoked parameter privilege that still applied. Three were fixed, but the list has no provable end, and the
gain was within the noise.
