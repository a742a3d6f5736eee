# E3: Most aimed scenarios have not run (open)

- **Found by:** A model, by reading.
- **Symptom:** Only a sample of the 1,420 had run since the data path was rewritten, on tmpfs.
- **Seed 61:** 35, with data on disk and the checks of E1. The lab shared four cores with other tests, and they were saturated for 82% to 100% of each scenario. 33 passed. None broke P1, P2, P3 or P5, or had an unexplained crash.
  `advance/catch_up/drop_inbound_agent@target` and `advance/seal/wipe_proxy@target` summed a database's gaps to 5.05 and 5.11 s. Each had one gap of about 2 s and eight of 0.3 to 0.6 s, most of them before the fault, with the cores saturated for 98% and 99% of the time. That is starvation.
- **Seed 71, at ae2248f:** 58, with data on disk, on 30 shared cores. 56 passed. The failures are C11 and T28.
- **Seed 81, at 0b897ab:** 18, with data on disk, on 8 shared cores. All passed.
- **Still needed:** The others, with at least 8 cores for each lab.
