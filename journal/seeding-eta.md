# The ETA of a copy

A copy's first ETA was far too low. It divided the remaining bytes by the uncompressed rate, and a copy starts with about 20 MB of
catalogs, which compress much better than most tables.

Measured once each on a shared host: a minimal lab, a 40 Mbit/s link, and a database of 118 MB that is mostly one incompressible table.

| Option | First ETA | Time that remained |
|---|---|---|
| The uncompressed rate | 4 s | about 24 s |
| No ETA until the moving average has forgotten the catalogs | Not built: that takes several time constants of 2 s, so a queue of small databases would never get one | |
| **Chosen:** no ETA for 1 s; then the compressed rate, moving to the uncompressed one over the first 512 MiB | 30 s | about 21 s |

The cost is that the ETA of compressible data starts too high, by at most its compression ratio.
