# zstd or S2 for the stream between the sites

Random writes sent 3.9 KB each after S2, which would be 780 Mbit/s at 25,000 writes/s. The link is scarcer than CPU time.

The input was the first 32 MB of PostgreSQL 15's WAL after a checkpoint, so mostly page images. It passed through each connection in writes of 32 KB, the size of a batch, on one core of a loaded host, three times in turn.
zstd had its fastest level and a window of 256 KB, which spans the writes. S2 compresses each write alone.

| WAL | Codec | Size | Compression, MB a CPU second | Decompression |
|---|---|---|---|---|
| Random updates of rows with a UUID, an address and a hash | S2 | 66% | 499 to 601 | 1,223 to 1,387 |
| | zstd | 44% | 134 to 144 | 553 to 616 |
| `pgbench`, whose rows are mostly padding | S2 | 29% | 906 to 1,052 | 1,758 to 2,454 |
| | zstd | 12% | 222 to 260 | 905 to 1,062 |

In writes of 2 KB, as in a handoff, the sizes were 72% against 45%, and 34% against 13%. zstd then compressed only 59 to 106 MB a second.

zstd was chosen. By the first rows, 780 Mbit/s become 520, for about 1.1 cores of the whole sending site instead of 0.3; that is computed, not run. Other levels and windows were not tried.

The downstream offers zstd in its hello, and the upstream confirms it, so either may be cc449ca. Acknowledgements and copies of PostgreSQL keep S2.

- **Cost:** One stream carries at most about 140 MB of such WAL a second, where S2 filled 1 Gbit/s with 190. That also limits the copy of a Redis.
