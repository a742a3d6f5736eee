# Link priorities

## Problem

Hundreds of agent hosts share one link whose routers we do not control. An unpaced copy fills its queue, and every
crossing of a handoff then waits in it. The lab could not show this: its emulator let each flow queue only 2 ms, which is a
fair-queueing router with a tiny buffer. With one FIFO of 50 ms, `pg_basebackup` raises a cross-site request from 11 ms to
61 ms, and an unpaced copy raises the median stall from 172 ms to 319 ms. With pacing and the pause it is 181 ms. The pause
and the pacing were not measured separately.

## Options

| Option | Result |
|---|---|
| DSCP marks | Not built. They need the routers' owner. `disable_pacing` is for a network that ranks by port. |
| A fixed budget only | Not enough: it knows nothing of foreign traffic. It stays as the ceiling, and as the fallback. |
| The kernel's RTT (`TCP_INFO`) | Rejected. It ends at the first TCP proxy, the lab's emulator included. |
| One-way delay, as in LEDBAT | Rejected. 50 ppm of clock drift is 1.5 ms in 30 s, above the target. |
| UDP probes | Written, then dropped. A signed datagram carries a certificate chain, about 1 kB, which at 400 a second is more than a throttled copy sends. |
| An 8-byte echo on its own TLS connection | Chosen. It is authenticated and takes the same path as the streams. |

The leader alone grants shares, from reports only. Letting each control node grant would need no election, but two
partitioned nodes would each grant the whole budget.

## What failed

- **A busy host looks like a queue.** At a load average of 100 on 16 cores, the first controller sat at its 1 Mbit/s floor,
  and a lab took up to 77 s to seed instead of 6 s. A real queue drains by at most the time between two probes, while
  scheduling delay jumps. Subtracting four times the average fall between samples, and requiring 300 ms of severe delay
  before giving up the reserved tenth, gave 6 s at a load average of 75.
- **Pacing the writes did not pace the link.** A 10 GB copy raised the requests' p99 from 12.3 ms to 22.7 ms, with the median
  unchanged. While the receiver waited for `fsync`, paced writes piled up in socket buffers, and then left at line rate.
  With a window of 8 MiB that the receiver always buffers, the p99 went from 12.8 ms to 13.0 ms.
- **A strict rate lost every stall of the disk.** The copy used 87.5% of its budget. With 2 s of credit, repaid at 1.25 times
  the rate, three runs used 93.1%, 98.4% and 96.6%.
- **A late wake-up lost its time.** A class could make up 1 ms, whatever its rate. Seeding may now send at once what takes the link
  0.4 ms. At a budget of 100 Mbit/s and a load average over 100, two pairs of concurrent runs went from 82% to 94%, and from 49% to 58%.
- **One 5 s window declined a converging handoff.** A standby that has just been copied streams its last segment again from
  the start, so its replay barely moves at first. A slow window now needs a second one, unless nothing moved at all.
- **A handoff that is retried until the target has its copy would pause that copy.** A resource that is being copied across
  the link no longer counts as being handed over.

## Simulation

`internal/link/pacing` runs the controller against a FIFO of 1 Gbit/s and 9 ms RTT, with a budget of 800 Mbit/s.

| Other traffic, Mbit/s | Seeding, Mbit/s | p99 queue, ms |
|---|---|---|
| none | 800 | 0 |
| 500 foreign | 489 | 0.69 |
| 850 foreign | 143 | 0.85 |
| 300 foreign and 400 of WAL | 295 | 0.63 |

The foreign traffic there has a constant rate. Nothing was run against real loss-based TCP through a real router.
