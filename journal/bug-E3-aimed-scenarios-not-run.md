# E3: most aimed scenarios have not run

Judged by a model that did not write the change, by reading. No test was run.

**Verdict: open.**

`docs/design/guarantees.md` reports 51 of 1,420, on tmpfs, without the broken builds, for a build before the current election and session code.
It discloses this. `.ci/run` does not run the long set.

**Still needed:** run all 1,420 and the broken builds with `make fault-test` on the final commit, with data on disk and no time limit, and record the result.
At about 8 s each, the aimed scenarios take over 3 hours on one lab.
