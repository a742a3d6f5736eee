# A thousand proxies as processes

`bench/control` runs only the proxies' control clients, so nothing had shown what 1,000 whole proxies do to each other. `bench/fleet` starts each as a process, with one client.

## Peers

The first run failed while its clients logged in, and the proxies had logged 78,000 ejections for a dial that timed out. I blamed the following defect, which I found by reading. That guess was wrong:
the run with the fix failed in the same way, with 90,000. No run has measured the defect or the gain of its fix, and only a unit test shows the bound.

A proxy kept connections to 4 peers, and used the other 496 as a second tier. One failed attempt of over 0.5 s made it probe the whole group, so that the next call would not wait for each silent
peer in turn. That is 500 TLS handshakes for each proxy, which would slow down further calls. Every connection that succeeded then stayed open with a ping every 1.5 s, and every failure was repeated
at least once a second. A cut link has the same effect: up to 500,000 connections at the moment it is restored.

| Option | Outcome |
|---|---|
| Only the 4 preferred peers | Rejected on paper. Neighbors in the inventory may share a rack. |
| 4, and 8 spare ones spread over the inventory | Bounded, but a site with 3 running proxies of 100 listed would be unreachable for most |
| The others start as ejected, and a sweep readmits them | Rejected on paper. The set of open connections grows with each outage, and the shared fallback relies on probes of its detectors. |
| 4, 8, and a search that probes one further peer at a time while all are ejected | Chosen. The peer that it finds replaces the one found before. |

Up to 12 proxies a site, nothing changes. Beyond that, a proxy whose 12 peers are all down spills its calls until the search succeeds: 20 ms for each peer that refuses, and 1 s for each silent one.

## Defects of the benchmark

- All 1,800 services shared one address a site, to which the surveys opened thousands of connections a second. With an address for each, and logins before the load, there were 5,000 ejections, nearly all at the start and the end.
- The link emulator needs four descriptors for a connection, and the limit was 20,000, so it dropped connections to the gates. The connections of proxies now bypass it. That did not end the failure below.

## Results

Two runs reached their end, and **both failed**. Each had 1,000 proxies, 1,800 services and 16 databases of six servers, on one virtual machine with 32 cores and a disk. Each proxy's client sent 4 requests and 1 write a second.
The cores were 40% to 75% busy with that, and up to 99% during the failed rollback. In the first run, the sessions crossed the emulator, which ran out of descriptors.

| | First run | Second run |
|---|---|---|
| Routing acknowledged by every proxy, six commands | 367 to 672 ms | 407 to 849 ms |
| Rollback, until the last request that ridge served | 96 to 313 ms | 100 to 275 ms |
| First cutover, straight from 0, with 1,000 sessions: ownership; of that, `warm`; hold | 23.2 s; 21 s; 0.6 s | 23.0 s; 20 s; 0.9 s |
| Its slowest write | 5.7 s, and **every session was closed** | 1.4 s |
| First rollback: ownership; hold | No session was left | **10.2 s; over 5 s**, nearly all in `promote`, and **every session was closed** |
| Later rollbacks of ownership, without sessions | 0.9 to 1.0 s | 1.0 to 1.1 s |
| 100 `status` processes, three rounds | 936, 643, 651 ms | 909, 942, **1,122 ms** |
| Busiest control node: cores when steady, and during moves; MiB | 0.32, 0.35; 213 | 0.35, 0.35; 216 |
| A proxy: millicores when idle; MiB | 4.5; 76 | 5.0; 76 |

No status was stale in 156 answers, which were requested from all six control nodes as soon as a command had completed, while each was being polled. By reading, a shared status always begins after the calls that share it.

## Three more runs, at d45ef284

The check now tells a lost or doubled write from one that failed in flight. One cycle each, on 32 cores of their own.

| Run | Sessions | Rows |
|---|---|---|
| 1 | All closed. A majority replaced the database's primary 9 s after its cutover, for a lease that it had not renewed for 1.04 s although its status was 0.4 s old. | None lost or doubled |
| 2 | All closed, with the same kind of election between two handoffs | Unchecked, since the checker's connection was closed too |
| 3 | No error. The rollback's ownership took 8.3 s, and its slowest write 3.6 s. 100 `status` processes took 1.9, 1.6 and 1.5 s. | 91,345 of 91,345 |

So it is not the handoff that closes the sessions, but a failover without a fault. Why the primary could not renew its lease while it still sent statuses was not found. In runs 1 and 2 the benchmark's own process also ran out of descriptors at the end.

## Against 8fd8432b

Two series of three alternating runs, with 16 databases and one cycle, each on 32 cores of its own with almost no steal time. No run lost or doubled a row.

| | 8fd8432b, first series | 528801f4 | 8fd8432b, second series | 6677300d |
|---|---|---|---|---|
| Runs that passed | 1 | 0 | 0 | 1 |
| Failed operations | 1,000, 0, 1,000 | 1,000, 1,000, 52 | 1,000 each | 60, 119, 0 |
| Log lines "starting an election" | not counted | not counted | 29, 45, 31 | 0, 0, 1 |
| Slowest write of the cutover, s | 1.1, 1.1, 1.2 | undone, 1.8, 3.5 | 1.4, 1.7, 0.9 | 1.5, **7.9**, 1.7 |
| Of the rollback, s | 1.1, 1.6, 1.4 | none, **5.6, 5.2** | 1.6, 1.4, 1.7 | 1.1, 1.7, 1.9 |
| Ownership in the cutover, s | 13.9, 11.1, 13.1 | none, 9.8, 8.3 | 12.6, 12.0, 11.9 | 8.3, 11.1, 9.4 |
| In the rollback, s | 8.3, 9.0, 9.7 | none, 7.5, 7.1 | 8.9, 8.9, 8.9 | 7.8, 8.0, 10.5 |

The first series showed a regression ([T61](bugs/T61-a-saturated-new-primary-was-deposed-after-one-second.md)). After its fix no election closed the sessions. Why the slow rollbacks ended too is not known.
The median write of a cutover is still twice that of 8fd8432b (78 to 271 ms against 42 to 47), perhaps because the unpaced logins at the target share the source's cores here.
The remaining failures were 55 requests that waited 4.8 s, in the last phase of one run, and sessions that were closed for a silent proxy in another.

## Open

- The first run logged 417 replies that were not proved to be saved. The second logged 31 elections for missed leases, which suggests that the shared cores starved the agents. Neither log was kept.
- The table held 513 and 142 more rows than there were acknowledged writes, which the writes in flight at the failure would explain. The benchmark then only tested for equality, so the first two runs do not exclude a lost or doubled write.
- The preparation of 1,000 sessions from 1,000 proxies takes 20 s, and 8 s in a rollback soon after.
- No larger estate was tried. The lab starts in 95 to 110 s, half of it with every core busy.
