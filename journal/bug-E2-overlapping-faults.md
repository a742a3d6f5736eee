# E2: the run with overlapping faults was replaced by an easier one

Judged by a model that did not write the change, by reading. No test was run.

**Verdict: open.**

The 48 long stalls and the stall of 22 s are in `journal/separate-machines.md`. The evidence in `docs/design/guarantees.md` omits them,
names 7.8 s as its worst stall, and reports no rerun with the first schedule.

**Still needed:** a scenario in `test/fault` that starts each fault 2 to 5 s after the last, without waiting for recovery, with the 5 s limit.
Mark it as an expected failure while it fails, and restore the figures to `docs/design/guarantees.md`.
