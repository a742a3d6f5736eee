# W29: a reader saw an unsaved write of a former primary

- **Found by:** A model tester.
- **Symptom:** After a failover the read-only address returned a row that was then rewound away.
- **Cause:** The former primary started as a standby on its own WAL, and samples from its time as the primary proved its lag.
- **Fix:** A process serves readers only once it has streamed from its upstream, which follows the check for divergence, and only by samples taken since.
- **Test:** `TestLagProofAppliesToOneStreamingProcess`.
