# C22: an idle database's seal took over 1.7 s in CI

**Found by** one run of CI, in `TestServersThatWereStartedByHand/basebackup`. Its logs were not kept, so the cause of that run is inferred.

**Experiment.** The scenario, changed to repeat its two handoffs, with the seal's steps timed, on ext4 and a busy machine.

| Disk | Handoffs | Result |
|---|---|---|
| Only the lab | over 70 | No abort. The longest seal took 85 ms. |
| Eight writers of 600 MB, each ending with an fsync | 1 | The fsync of the empty `standby.signal` took 418 ms and the seal 502 ms. The target did not confirm within 940 ms, and the handoff aborted. |

**Cause.** A seal needs a flush on a local standby, and the confirmation two at the target. CI ran eight labs on one disk.
The abort is right: commits wait for the same flushes.

**Fix.** `.ci/run` puts the labs on a tmpfs where there are several at once and the memory suffices. The labs of `scripts/test-newest`, which include this scenario, and
all package tests stay on the disk. No limit or assertion changed.

**A wrong result on the way.** One run under disk load showed the exact message of CI. That was a mistake in my first version of the fix of C25, which sent a gap without the switch record.

**A second cause of the same message** is T49, which is fixed too. It showed only with `archive_mode=always`, which this scenario does not use, but it can also follow a switch.
