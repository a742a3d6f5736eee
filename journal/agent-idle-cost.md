# An agent with dozens of replicas

## Idle cost

`bench/idle -databases 16`, one run of each build, on a host that was shared with other work. Millicores for each replica:

| Build | Agent | PostgreSQL |
|---|---|---|
| Before | 12.9 | 5.0 |
| An HMAC instead of a signature | 10.0 | 4.7 |
| And all periodic work on shared ticks | 5.2 | 5.4 |

The guess was that signatures dominate. They were 12% of the profile. Waking the Go scheduler was 44%: each replica had six timers of its own phase,
and 13 datagrams a second arrived at arbitrary times. Timers now fire at multiples of their interval on the wall clock, so an agent wakes for one burst
every 100 ms. No wait became longer, and a jump of the clock only shifts the phase. In two alternating runs of the failover
scenarios, a killed server was replaced in 0.21 to 0.23 s with shared ticks and 0.21 to 0.25 s without, and a killed agent or host in 0.93 to 1.21 s and 1.00 to 1.17 s.

An HMAC had been rejected, because the sender may lack the receiver's current key. The sender now uses it only for a peer that it heard within 1.5 s and
that has announced support, and signs otherwise. So a one-way cut, a hand-carried record and an older agent all get signatures. The receiver needs no
earlier message, since the certificate is still attached, and it keeps its key from before a renewal.

Several statuses in one datagram were not tried: two exceed a 1,500-byte packet, and spread-out replicas share few pairs of agents.

PostgreSQL's share did not change. It is a query every 400 ms, a list of connections every 500 ms, and a new connection to each primary every 500 ms.
Longer intervals would delay the detection of a hung primary or of a direct client.

Two costs that a new lab hides were found by reading. Each position poll listed `pg_wal`, which holds 1,000 segments under the default `wal_keep_size`;
the history is now cached. An empty standby dialled its upstream five times a second for as long as that was being seeded; it now backs off to 5 s.

## A batch of 20 databases

`bench/stall -scenario batch -shared-buffers 32MB`, on 14 cores and tmpfs: the median stall was 176 ms with one database and 1,028 ms with 20. Nothing waited
in the store. The cores were 99% busy, since they ran 120 servers and both sites. CPU time of one batch, from the hold until 0.2 s after it:

| Cost | CPU time | Change |
|---|---|---|
| Killing an old primary scanned all of `/proc` every millisecond | 0.8 s | Concurrent kills share a scan, and wait on the processes that it found |
| Parsing and planning in PostgreSQL. The largest statement was the search for blocking readers, ten times a second on each standby. | 1.3 s | It is prepared, and avoids the joins of `pg_stat_activity` |

With these, and concurrent changes to the handoff itself, the time from the first hold to the last reopening fell from 590 to 716 ms to 279 to 478 ms. The stall
stayed at 779 ms, because the 20 preflights saturate the same cores for 3 s and the clients fall behind before the hold. That profile is flat. One machine
cannot show whether a batch stalls longer than one database.
At 400 transactions a second the stall was 377 to 709 ms, with the cores still 98% busy. A handoff takes about 0.3 s of CPU time while writes are held,
summed over its six hosts, and the control nodes account for less than a tenth of that.
