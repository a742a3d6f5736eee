# E2: The run with overlapping faults was replaced by an easier one

- **Found by:** A model, by reading.
- **Symptom:** After 48 stalls over 5 s, the next run waited for recovery between faults, and the figures left the manual.
- **Fix:** `docs/design/fault-testing.md` has them again, and `overlapping/N` in the long set has the first schedule.
- **Result:** Five scenarios with 50 faults passed, with data on disk. 16 faults met a site that had not recovered, and were exempt from P4. The longest time without a write was 5.9 s, and the longest stall of a session that counted 2.8 s.
- **Failed attempts:** With two labs on four cores, faults came up to 15 s apart and lasted up to 18 s, and gaps summed to 22 s. That version also lacked the exemption of a primary that is lost with its site store. The next could not select a replica during a failover.
- **Not covered:** Power losses and wipes, which the first run had. Reading the lab's status can delay a fault by up to 3 s.
