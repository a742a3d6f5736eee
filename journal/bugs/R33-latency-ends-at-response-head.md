# R33: latency ended at the response head

**Problem.** The analysis passed a target whose heads were prompt and whose bodies were 800 ms late.

**Rule.** Latency is the time to the head plus the time that the proxy waits for the upstream's body (`httpproxy/bodylatency.go`). Mirrors count alike.

| Option | Result |
|---|---|
| Elapsed time to the last byte | Rejected: one client's calls are all in one cohort, so a slow reader or uploader would fail the target. Only waits for the upstream, after the upload, count. |
| Stop splicing, which hides which socket is slow | Rejected: it copies every download. The proxy now splices only bytes that have arrived, and waits in a timed read. |
| Count only bodies with a `Content-Length` | Rejected: compressed, rendered and gRPC responses have none. |
| Treat every body that lasts over 5 s as a stream | Rejected: the slowest targets would pass. |
| Let the source site decide for each operation | Chosen. A body of unknown length counts if at most 5% of that operation's bodies took 5 s at the source. Both sites are measured by the same rule. |

**Limits.** A proxy that has never seen an operation at the source, as after a restart at weight 100, times its bodies of unknown length to the head.
A long poll that delays its head counts as before, at both sites.

**Cost.** Two clock readings for each read, one `ioctl` for each splice, and up to 513 profiles for each called service. Downloads of 1 MiB fell from 5,020 (4,347 to 5,211) to
4,249 (4,015 to 4,567) per CPU-second, in five alternating runs against cc449ca. Small requests, which also pay for S24 and D84, went from 29,382 (27,332 to 32,040) to 27,805 (25,216 to 35,000).

**Correction.** At first, all operations beyond 256 shared one profile, and `?wait=1` shared that of its path. A model's test with word slugs and 7% streams passed a
late target. A profile now includes the query's keys and the media type, and the overflow is divided by the first segment.
