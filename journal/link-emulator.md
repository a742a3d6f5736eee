# Link emulator

## Problem

Every headline figure is a multiple of the 9 ms round trip, so the emulated link has to be accurate, and it
has to work without root. That rules out `tc netem` and leaves a relay in user space.

## Delay

`BenchmarkRoundTrip`, one TCP connection, configured RTT 9 ms, 32 shared cores at a load average of about 10.
The two variants ran alternately.

| Timer | Median RTT, ms (3 runs) |
|---|---|
| `time.Sleep` | 11.04, 10.91, 10.95 |
| timerfd on the runtime's poller | 9.54, 9.40, 9.40 |

An idle Go runtime waits in `epoll_wait`, whose timeout is in whole milliseconds, so each direction was up to
1 ms late. A timerfd wakes the same `epoll_wait` on time and needs no spinning thread. The remainder is the
cost of the extra loopback hops; it is not subtracted, so the link is never faster than configured.

## Bandwidth

Each direction has one virtual transmitter. A flow schedules a chunk of about 250 us on it, and reads its next
chunk once that one is within 2 ms of leaving. So the queue holds 2 ms plus one chunk for each busy flow, and a
sender feels backpressure through its socket.

The first throughput benchmark gave 528 to 769 Mbit/s under a 1 Gbit cap. It collected 250 MB with `io.ReadAll`;
discarding the bytes instead gave 958 to 967 Mbit/s with the relay unchanged.

## Cuts

A relay that stops forwarding still completes TCP handshakes, because the kernel does that, so dial timeouts never
fire. Commit `linkemulator: listen with plain TCP, and test the emulator` dropped SYNs during a cut with a socket
filter on the listener. I assumed that this needs no privilege, and its test passed, but the test ran as root. In
a lab the emulator is unprivileged, and Linux 7.3 refused the filter with `operation not permitted`.

The filter is gone. A connection that is opened during a cut is accepted and stalls. The cost is that the lab does
not exercise a dialer's fallback to the backup path; datagrams use every path and are unaffected.

## Accuracy under load

All on a shared machine with 32 cores, with PostgreSQL 15 and Redis 7.

| Figure | Command | Lightly loaded | Load average about 100 |
|---|---|---|---|
| Start of a small lab | `lab up` | 11.4 s (1 run) | 22 to 32 s |
| Median RTT, set to 9 ms | `go test -run '^$' -bench . ./internal/lab/linkemulator` | 9.26 to 9.32 ms | 9.43 to 9.68 ms |
| Throughput of one flow, capped at 1 Gbit/s | the same | 958 to 967 Mbit/s | 713 to 764 Mbit/s |
