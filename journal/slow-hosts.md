# A slow host must not become an outage

**Problem.** On six uneven hosts a site, 8fd8432b failed 1.1% to 5.6% of the requests against 0.07% to 0.3% for cc449ca, with no fault injected. Its reactions to slowness caused more of it:
elections after a lapse of 1 s (H127), paced repairs that a majority waited for (H143), and a balancer that emptied slow hosts (H144).

All figures below are from labs on four cores of a shared virtual machine, with PostgreSQL 15 and fsync on a tmpfs. No run on separate machines has been repeated.

## Suspicion

Leases and `maxGrantDelay` are unchanged, so safety is, and so are mixed versions. An old standby suspects sooner, but an election needs both.

| The primary | Is replaced after |
|---|---|
| reports that its server has stopped | no time, or 1 s if it cannot reach the site store |
| renews no lease | 2.5 s, or 2 s during a handoff, but at most 3.3 s less the holds of the last command, and at least 1 s ([T61](bugs/T61-a-saturated-new-primary-was-deposed-after-one-second.md)) |
| renews no lease, but its grants still reach it | 2.5 s, also in and after a handoff |
| gets its grants too late, from a standby whose own steps are late | 10 s |

| Option | Result |
|---|---|
| 3 s | A killed agent's database was writable after 4.1 and 3.3 s, against a goal of 4 s. With 2.5 s, it took 3.6 s, and a killed server's 0.9 s. One run each. |
| One timeout, also in a cutover | Rejected on paper: a hold of 2.25 s, the timeout and an election exceed 5 s. |
| Count from the last renewal, whatever the primary receives | Built first. Two starved standbys answered late, and then deposed the primaries of the one fast host: see the first design below. |
| 10 s for any primary that still receives its grants | Built second. A model tester delayed only the primary's inbound path by 0.6 s, and writes stopped for 10.6 s against 1.7 s. |
| The shorter timeouts for every primary | At full size, 7 of 12 elections came after only 1.0 s, on hosts with 60 to 70% of steal time. Each of those primaries had been heard within 0.6 s. The holds were real, up to 3.6 s. Now a target with a slow inbound path can exceed a cutover's 5 s by up to 1.5 s, after a long hold. |

The cost is 1.5 s more for a dead host. A host that lost 60% of its packets also renewed often enough to stay ([H167](bugs/H167-lossy-primary-stays.md)),
and a suspected primary could win the election again ([T50](bugs/T50-suspected-primary-wins-again.md)).

## The agent's share of the processor

200 queries of 0.1 s on a one-core host, one run each:

| Build | Computing processes | Result |
|---|---|---|
| 8fd8432b | 74 | A failover after 1 s |
| A timeout of 3 s alone | 67 | A failover: the agent was silent for 2.6 s |
| 2.5 s, and 16 requests a core without the floor of 64 | 42 | All 200 completed in 18 s. A model tester then saw a failover with this build. |

Admission cannot give a guarantee. A request inside a transaction never waits, and a hard limit on computing requests would let reports block every checkout, and the session that could cancel them.
A higher nice value for the servers lost too: they would yield to other programs, and with the kernel's autogroups it has no effect, since each PostgreSQL process has its own session.
So the agent raises itself and its autogroup, which needs `LimitNICE`. A lab does not grant that, so only a package test has covered it, and its effect on latency was not measured.

## Pacing

A resource's work is exempt while its site lacks a majority that a write or a handoff needs. Exempting the whole host would have been shorter, but one resource's long outage would then unpace every other's background work.
A single resource's warming stays paced, since it may read for four minutes.

The primary of a database of 170 MB was paused for 4 s, and then its successor, beside 12 busy loops. The longest time without a write includes both pauses. It was 28.8 s at 8fd8432b and 14.9 s now, in one run each.

## Placement

Nine nearly idle databases moved to a site where one host had a core, and two shared another with two busy loops, from 25 s before the cutover. Each slow host got 0.1 to 0.2 cores.

| Each run | 8fd8432b | First design | Kept |
|---|---|---|---|
| Primaries on the fast host, whose share is about 7 | 9, 9, 9 | 3, 4, 3, 4, 3 | 8, 7, 9 |
| Longest write, s | 1.0, 0.9, 0.6 | 2.4, 13.1, 2.7, 39.8, 1.0 | 0.9, 0.5, 0.5 |
| Log lines of elections | 0, 0, 0 | 0, 8, 0, 39, 0 | 0, 0, 0 |

The first three runs of the first two columns alternated. The others came later, and the last column's waited until the hosts had been named slow.

The first design counted a slow host as half, averaged that over a minute, and moved nothing for it during a batch. It assumed that slow hosts are only somewhat slower, as on the six hosts,
where a build without any reaction did best. Hosts with a fifth of the capacity could not promote three databases each. A slow host now counts with what it measures, at once, and a batch tolerates a ratio of two.
A host that is slow by its disk or its network counts as half, so it moves nothing during a batch.

8fd8432b does well here because the one fast host can carry the whole batch. On the six hosts it could not, and only the simulation in `balancer_test.go` covers that case.
