# E3: Most aimed scenarios have not run (open)

- **Found by:** A model, by reading.
- **Symptom:** Only a sample of the 1,420 had run since the data path was rewritten, on tmpfs.
- **Seed 61:** 35, with data on disk and the checks of E1. The lab shared four cores with other tests, and they were saturated for 82% to 100% of each scenario. 33 passed. None broke P1, P2, P3 or P5, or had an unexplained crash.
  `advance/catch_up/drop_inbound_agent@target` and `advance/seal/wipe_proxy@target` summed a database's gaps to 5.05 and 5.11 s. Each had one gap of about 2 s and eight of 0.3 to 0.6 s, most of them before the fault, with the cores saturated for 98% and 99% of the time. That is starvation.
- **Seed 71, at ae2248f:** 58, with data on disk, on 30 shared cores. 56 passed. The failures are C11 and T28.
- **Seed 81, at 0b897ab:** 18, with data on disk, on 8 shared cores. All passed.
- **With `-mysql -rate 100`,** on tmpfs, with one lab on three to five shared cores. Each ran once, without the excuse for saturated cores, and none had a violation.

| Seed and commit | Scenarios | Operations that succeeded | Longest stall of a cutover; of a session |
|---|---|---|---|
| 401, c519124f | 26 of the 132 aimed ones with `cut_link`, `cut_one_way`, `slow_link` or `fill_disk_agent` | 131,357 | 2.7; 4.96 s |
| 402, c519124f | `random/1` to `5`, and `random/long_faults/1` to `5` | 112,212 | 3.8; 4.2 s |
| 403, c519124f | `overlapping/1` and `2`, and the five `partition/new_primary_receives_nothing_…` | 61,230 | 4.1; 4.2 s |
| 404, 242bc120 | 24 of the 440 aimed ones that kill, pause, wipe or restore a primary, a standby or a host | 80,484 | 3.5; 3.9 s |

One cut of 7 s in the release window stopped writes for 8.0 s, which P4 exempts. The two `partition/follower_primary_…` scenarios query PostgreSQL, and fail in their set-up with `-mysql`.
MySQL's power losses and full data disks [ran earlier](../mysql-under-faults.md), and were not repeated.

- **Still needed:** The others, with at least 8 cores for each lab.
