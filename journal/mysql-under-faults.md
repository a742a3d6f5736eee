# MySQL under link cuts, full disks, power loss and more data

The history checker had run for MySQL only with kills, pauses and cuts, and on nearly empty servers. These runs used one lab on four cores of a shared host, with its disks in memory.

A power loss kills a host's processes, shuts its ext4 file systems down without flushing the journal, and mounts copies of their images. So all that was not flushed is lost.
A full disk has every block allocated. The variants `_at_release` hit a cutover at its release.

| Scenario | Operations that succeeded | Violations | Longest gap between writes |
|---|---|---|---|
| `mysql/kill_host_with_link_cut`, in CI | 5,590 | 0 | 2.9 s |
| `mysql/cut_link_at_release`, in CI | 8,454 | 0 | 1.5 s |
| `power_loss/primary`, and at the release | 9,067 and 15,617 | 0 | 3.5 and 0.8 s |
| `power_loss/owner_site`, and at the release | 6,852 and 20,133 | 0 | 20 and 0.7 s |
| `power_loss/both_sites`, and at the release | 5,833 and 8,981 | 0 | 20 and 21 s |
| `no_space/primary`, and at the release | 13,244 and 8,881 | 0 | 0.7 and 1.1 s |
| `no_space/owner_site`, and at the release | 22,271 and 13,865 | 0 | 60 and 0.8 s |
| `mysql/large_data` with `-mysql-mib 1024` | 44,953 | 0 | 2.4 s |

Each ran once, at 100 operations a second on each resource, and the last at 50. The counts include a PostgreSQL and a Redis.

```sh
go test ./test/fault -v -run FailingFileSystems -mysql -rate 100 -scenario 'power_loss|no_space'
go test ./test/fault -v -run TestMySQLKeeps -rate 50 -mysql-mib 1024 -scenario mysql/
```

- The gaps of 20 s include 7 s without power. The gap of 60 s followed a fault of 7 s, probably because a server retries a write without space once a minute.
- `large_data` copies a wiped standby, cuts over, kills the primary's host, rolls back, and verifies all six replicas. Its rows fill about half of each page, so 1 GiB of them take about 2 GB.
- With 2,048 MiB, the table had 4.2 GB, and reached all replicas. The copy of the standby outlasted the test's wait of 90 s, which now grows with the size. That size was not run again.
- These runs of `no_space` filled each disk by one `fallocate`, which can leave a few blocks. The test now goes on down to one block.
