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

A call that takes longer than 60 ms is still caught, and a checkout took 60 to 80 ms even in that pair. The target of stall + 3 RTT for the slowest checkout is not shown, and
needs a run on an idle machine. A checkout can also wait for two stalls, because the resources of a batch are held independently.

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
