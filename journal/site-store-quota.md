# The site store has no quota

## Problem

The store ran with etcd's default quota of 2 GiB, and nothing handled its `NOSPACE` alarm. With one member and writes of 1 MiB, write 1,946 failed with
`database space exceeded`. The alarm is replicated and stored, so every later write fails too: no election, handoff or rollback. After a restart the store never opened,
since its initialization writes. There is no client listener through which an operator could clear the alarm.

## Can twelve weeks fill it?

Not by accumulation, from reading each writer:

| Keys | Bound |
|---|---|
| Audit pages | 16 MiB |
| Migration state | A plan of 4 MiB, 500 events, 64 finished operations, 1,024 approvals |
| Latency history | 64 states |
| Records, inventory, instances | The size of the inventory; registrations have leases |
| Old revisions | About a minute of writes, after which their pages are reused |

So it takes a burst of about 35 MB/s for a minute. None has been seen, but one entry of a large cutover has 100 KB, and the effect was permanent.

## Options

| Option | Result |
|---|---|
| Keep the quota; on the alarm, compact, defragment and clear it | Writes fail until then, at the moment of the highest activity. Not built. |
| No quota | Chosen. The same burst of 2,200 MiB succeeds. The limit is now the disk, whose exhaustion stops one node, which then rejoins. |

Each member also clears the alarm that a member of an earlier release has left, and rewrites its file once 64 MiB and seven eighths of it are free.
A leader does not: the rewrite waits for open read transactions, and a snapshot for a hung member is one.

Wrong guess: that pages count as free right after a compaction. bbolt releases them at a later write, so an idle store keeps its size until then.

Tests: `internal/control/store/space_test.go`. Both tests and the benchmark fail without the change.
