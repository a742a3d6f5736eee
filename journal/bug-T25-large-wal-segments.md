# T25: a handoff's stall grew with wal_segment_size

**Found by** a model tester, as a lead.

**How it showed.** With 256 MB segments, a handoff of an idle database held writes for 2.0 to 3.0 s on a loaded host. No run exceeded 5 s.

**Cause.** The agents omit the padding after the seal, but the target's WAL senders still read all of it before they announce the new timeline.

**Fix.** A cascaded stream ends once more than 16 MB of padding is acknowledged, and the standby connects again after it. The same handoffs then took 1.1 and 1.5 s.

**Test.** `TestACascadedStreamEndsOnceALongPaddingIsAcknowledged`.

**Not covered.** After a failover or an evacuation, PostgreSQL itself writes a whole segment. An evacuation took 1.0 to 2.7 s at that size. 1 GB was not measured.
