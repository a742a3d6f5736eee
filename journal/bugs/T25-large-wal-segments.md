# T25: a handoff's stall grew with wal_segment_size

**Found by** a model tester, as a lead.

**How it showed.** With 256 MB segments, a handoff of an idle database held writes for 2.0 to 3.0 s on a loaded host. No run exceeded 5 s.

**Cause.** The agents omit the padding after the seal, but the target's WAL senders still read all of it before they announce the new timeline.

**Fix.** A cascaded stream ended once more than 16 MB of padding was acknowledged, and the standby connected again after it. The same handoffs then took 1.1 and 1.5 s.
The agent now [restarts the WAL sender](../hold-to-promotion.md) after the padding instead, for every size.

**Test.** `TestAWALSenderIsRestartedAfterThePaddingUnseenByItsStandby`.

**Failovers and evacuations** are no cutovers, and have no time limit. After one, PostgreSQL itself writes a whole segment, which the manual says. An evacuation took 1.0 to 2.7 s at 256 MB.
With 1 GB, the largest size, the longest time without a write was 1.2 s for a handoff, 1.8 s for an evacuation and 1.4 s for a killed primary. That is one run each, on tmpfs at a
load average of 150, so a disk adds the time to write the segment.
