# Growth over repeated cutovers

All runs of `bench/soak` shared their host with other work. The tolerances were set before the first run and have not changed.

| Run | Result |
|---|---|
| 360 handoffs in 4 minutes | WAL reached 1,152 MiB on a replica with `wal_keep_size` 64 MB. Each promotion copied the same, barely filled segment, and PostgreSQL removes segments only by position. Forking each timeline at a segment boundary, which was done for the stall, ended that. History files were made to count only beyond one for each handoff. |
| 1,244 handoffs in 54 minutes | WAL stayed near 160 MiB and the control nodes were flat. The host's load average rose to 500 on 32 cores: primaries missed their pings, a rollback did not complete, and clients saw 141 errors. Primaries had also moved between agents, and aborted handoffs had burned epochs, so the comparison by process failed. |
| A repeat under the same overload | A cutover did not complete in the second cycle |
| 372 handoffs, with CPU priority | No client error. WAL levelled off at 464 MiB, mostly recycled segments, so the benchmark now also lowers `max_wal_size`. One proxy went from 150 to 164 file descriptors. |
| The same with that setting | WAL stayed near 200 MiB. Another proxy went from 143 to 155 descriptors, against a tolerance of 10. |

A control node's directory had reached 473 MB in 13 minutes, because each step rewrote the whole state and etcd kept five 64 MB log files. With the state in parts
and one log file kept, it stayed at 138 MiB in every run.

## Open

A proxy's descriptors rose in every run, although they also fall again, and one proxy stayed between 166 and 207 for the last 75 cycles of the long run.
The guess is idle upstream connections after a burst. The descriptors have not been listed. The next step is an hour on an idle host.
