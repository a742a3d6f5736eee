# Baseline

Later versions are measured against commit `fa078c6`, which is tagged `baseline`. It is the first commit with the whole main
job, its tests and its manual. Compare with `make tools` as the build and `make bench` as the command; the last line has
the figures.

Measured on 2027-01-07 on an idle 32-core AMD EPYC virtual machine: 98 processes, PostgreSQL 15.18 with fsync on and 16 MB
segments, Redis 7.0, about 60 MiB of data, 9 ms RTT, 1 Gbit/s, 400 requests/s and 800 probes/s. The demo and the benchmark
ran alternately, three times each.

| `make bench` | Stall median | Stall worst | Checkout p99 before | Added, worst state | Added, worst 5% or 20% state | Violations |
|---|---|---|---|---|---|---|
| Run 1 | 222.7 ms | 347.7 ms | 101.9 ms | 170.4 ms | 8.3 ms | 0 |
| Run 2 | 181.6 ms | 252.6 ms | 94.5 ms | 164.0 ms | 10.1 ms | 0 |
| Run 3 | 165.5 ms | 245.1 ms | 86.8 ms | 59.1 ms | 31.5 ms | 0 |

| `make demo` | Stall median | Stall worst | Rollback routing | Rollback ownership | Violations, client errors |
|---|---|---|---|---|---|
| Run 1 | 276.8 ms | 362.1 ms | 18.7 ms | 403.4 ms | 0, 0 |
| Run 2 | 182.9 ms | 225.5 ms | 17.8 ms | 342.0 ms | 0, 0 |
| Run 3 | 175.1 ms | 195.4 ms | 17.9 ms | 386.5 ms | 0, 0 |

## Where to look first

- In all six runs the worst state directly follows a handoff of the checkout batch. The cause is not established. Idle
  pooled connections reconnect at their next request, the new primary's backends are cold, and it checkpoints after the
  promotion.
- Checkout's median is about 70 ms with nothing moved. The primary's agent takes 2.5 cores at this rate. A profile is flat:
  63% in system calls, mostly socket writes and thread wake-ups, and 13% under the barrier's query.
- An idle handoff holds writes for about 110 ms, half of it in the promotion.
- The order of the batches, and sometimes their members, differ between labs, because each plans from its own traces.
- On the development machine, with several labs at once and load averages above 100, stalls reached 3.3 s. No figure from
  such a run is comparable.
