# T36, H129: one proxy kept a queue of 10 s after an overload

- **Found by** the [run at full size](../where-the-time-goes.md), where the checkout's p99 stayed near 10 s after a cutover. Starved labs showed it too: one proxy shed 225 of 237 checkouts while the other's took 1.2 s.

## The evidence

The first guess was that instances with full pools still got calls. The records of the 30 s after the checkout's last cutover speak against that:

- 90% of the checkouts took under 1 s. A second group took 7 to 12 s, at a steady 16 a second, from all generators and keys.
- That is nearly the whole share of one of 32 proxies, or of one of 30 instances. Such an instance would have had about five open calls from each proxy, and lost every comparison of the balancer.
- Exactly one proxy had logged the checkout's overload, 5 s earlier. Shedding starts at a wait of 10 s.

The proxies' metrics were not kept, so this is still an inference. A proxy now logs the start and the end of each limit.

## Causes

The cutover released the held calls into cold pools, which was a real overload. Afterwards the service was slower than before, without a queue.

1. A probe could only lower the target, unless the limit had halved the throughput or itself. Two calls are always added to a limit, so a small one settles near `2 / (1 - target / latency)` without doing either.
2. At that floor a window takes seconds, and the limit needed many to recover.
3. A client's timeout was measured without its wait in the queue. Calls that started just before it made the target a third of their short remainder.
4. A probe was replaced after 1 s, even if every answer took longer.

## Fix

If a limit of at most 16 is above its target, and the probe's halving does not lower the latency by a fifth, the target rises. If the throughput has halved too, the limit grows by the same factor at once. 3 and 4 are corrected.

| Simulation | Before | Only 1 fixed | All |
|---|---|---|---|
| Of 120 recoveries (`drawRecovery`), those that still lose calls or have 1.5 times the p99 after 33 s | 13, with a p99 of up to 14.7 s | 1 | not run |
| Calls lost in 400 starved hosts (`drawStarvedHost`) | 15.0% | 12.8% | 5.5% |
| A lasting overload behind 50 proxies: goodput; p99 of a service of 10 ms | 99%; 0.2 s | 99%; 0.46 s | 99%; 0.46 s |
| The same behind 150 proxies: goodput | 93 to 97% | | 91 to 94% |

The last two rows are the cost: a limit near its floor cannot be halved, so its probe finds no queue. Most of the remaining 5.5% were lost before the first probe, in the trials that were traced. That is H121.

| Lost | Why |
|---|---|
| The same rise for any limit, also with a cap from the clients' timeout, the last confirmed target or the first rise | With clocks 450 ms apart, the proxies' targets overtook each other, and the p99 went from 0.15 to 0.95 s |
| Growing the limit with every rise | Goodput behind 150 proxies fell to 86% |
| A probe that lowers the limit to 1 | No gain |

**Tests.** `TestLimitEndsAfterAnOverloadAlthoughTheServiceStaysSlower` and `TestALimitAtItsFloorRecoversOnceAProbeFindsNoQueue`.

## The other failed requests

Of the 9,200 during the moves, the checkout had about 1,500. Most others belonged to a few routes for a minute or more, in two patterns that the records do not explain:

- Only the reads of one entry service failed, after 15 s, beginning before the first command. That fits both such a queue and a full pool further down.
- Reads and writes of one database took 3 to 4 s, and the generators refused the excess. That fits a pool of 8 that is too small.

## A tenth with only the first cause fixed

At 229648ab, 28,553 requests failed before the first fault, while three of north's data hosts lost about half of their time. That was a lack of capacity:

- About 24,000 belonged to the busiest database, `d30-db`, for two minutes from `onboard` on. Its service had three pools of 8 connections, and 268 writes and 284 reads a second.
  The probe's median write took 64 to 119 ms, so the writes alone needed 17 to 32 connections.
- The service answered about 60% of its calls. Several proxies limited it, and their limits ended within 2 s of each other, after that write had fallen to about 40 ms. A stuck limit shows at one proxy alone.
  Nearly all of the logged errors were the generators' own limit of open requests.
- The two other services that were limited for long own the databases with the next most failed writes.
- A few percent of the reads of two entry services timed out after 15 s. That went on for a minute in which the proxies limited only the service above, which under 0.5% of those reads call. So the first pattern above needs no limiter. The saturated pool was not identified.
- Until 12 s into the load, one hub's cache had no server yet, since its adoption creates that.
